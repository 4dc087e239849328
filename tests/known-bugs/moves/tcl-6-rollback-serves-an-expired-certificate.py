"""A rollback puts a route's earlier certificate back without the checks of `apply`, even if it has expired since."""

import subprocess
import time

from edge import gateway
from lib import CONTROL, main, until

AUTHORITY = "[ca]\ndefault_ca=a\n[a]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\npolicy=p\nunique_subject=no\ncopy_extensions=copy\n[p]\ncommonName=supplied\n"


def certify(c, name, seconds):
    end = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + seconds))
    script = f"""touch index
    openssl req -newkey rsa:2048 -nodes -keyout key -out request -subj /CN=web.test -addext subjectAltName=DNS:web.test
    openssl ca -config ca.cnf -batch -notext -selfsign -keyfile key -in request -enddate {end} -out {name}.pem; cat {name}.pem key"""
    c.cli("secret", "set", name, input=subprocess.run(["sh", "-ec", script], cwd=c.root, capture_output=True, text=True, check=True).stdout)


def case(c):
    c.up()
    gateway(c)
    (c.root / "ca.cnf").write_text(AUTHORITY)
    served = lambda: subprocess.getoutput("openssl s_client -connect 127.0.4.1:8443 -servername web.test </dev/null 2>&1 | openssl x509 -checkend 0")
    web = dict(name="web", command=["/usr/bin/python3", "-m", "http.server", "${PORT}"], ready=dict(http="/"), cpu=0.1, memory="64MiB")
    for name, seconds in (("old", 9999 if CONTROL else 15), ("new", 9999)):
        certify(c, name, seconds)
        c.apply(web | dict(env=dict(BUILD=name), expose=dict(host="web.test", tls=name)), "--wait")
    time.sleep(15)
    until(lambda: "will not expire" in served(), 10, "the new certificate")
    c.cli("rollback", "web", "--wait")
    if "will expire" in served():
        return "`rollback --wait` exited with 0, and the gateway now serves an expired certificate in place of a good one"


main(case)
