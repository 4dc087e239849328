"""PUB-50. Right: `type: bind` mounts the file that `source` names, as in Compose, with or without ./ before it. Control: it has ./."""

from imported import CONTROL, Import, judge


def case():
    got = Import(
        {
            "app.conf": "login on\n",
            "compose.yaml": f"""
        services:
          app:
            image: example/app
            volumes:
              - type: bind
                source: {"./" if CONTROL else ""}app.conf
                target: /etc/app.conf
        """,
        }
    )
    return got.compare("the kind of mount at /etc/app.conf", list(got.job("app")["mounts"]["/etc/app.conf"]), ["file"])


judge(case)
