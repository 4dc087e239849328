"""PUB-42. Right: an override's mount replaces the first file's mount at the same path, as in Compose. Control: the first file has no mount."""

from imported import CONTROL, Import, judge


def case():
    got = Import(
        {
            "compose.yaml": "services:\n  app:\n    image: example/app\n" + ("" if CONTROL else "    volumes: ['./dev:/etc/app.d:ro']\n"),
            "live.yaml": "services:\n  app:\n    volumes: ['./live:/etc/app.d:ro']\n",
            "dev/main.conf": "workers 1\n",
            "dev/no-login.conf": "login off\n",
            "live/main.conf": "workers 8\n",
        },
        "compose.yaml",
        "live.yaml",
    )
    return got.compare("the mounts", sorted(got.job("app")["mounts"]), ["/etc/app.d/main.conf"])


judge(case)
