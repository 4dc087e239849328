"""PUB-55. Right: a ConfigMap that is mounted as a folder hides the image's files there, as in Kubernetes, or `import` says that it will not.
The imported job runs in a real container. Control: the image has no file in that folder.
"""

from contained import image, printed
from imported import CONTROL, manifests, workload
from lib import main


def case():
    name = image("localhost/site:1", {"/etc/other.conf" if CONTROL else "/etc/site.d/default.conf": "listen 80"})
    container = dict(
        image=name, command=["/bin/sh", "-c", "echo '<<' /etc/site.d/* '>>'; sleep 600"], volumeMounts=[dict(name="config", mountPath="/etc/site.d")]
    )
    got = manifests(
        workload("site", container, dict(volumes=[dict(name="config", configMap=dict(name="site"))])),
        dict(apiVersion="v1", kind="ConfigMap", metadata=dict(name="site"), data={"shop.conf": "listen 8080"}),
    )
    return got.compare("the folder holds", printed(got.job("site")), ["/etc/site.d/shop.conf"], "volumeMounts", "/etc/site.d")


main(case)
