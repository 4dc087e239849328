"""PUB-49. Right: a bucket's name in an s3:// URL stays, though a service has the same name. Control: the service has another."""

from imported import CONTROL, Import, judge


def case():
    got = Import(
        {
            "compose.yaml": f"""
        services:
          {"gallery" if CONTROL else "media"}:
            image: example/media
            expose: [8080]
          backup:
            image: example/backup
            environment:
              TARGET: s3://media/nightly
        """
        }
    )
    return got.compare("TARGET", got.env("backup")["TARGET"], "s3://media/nightly", "TARGET")


judge(case)
