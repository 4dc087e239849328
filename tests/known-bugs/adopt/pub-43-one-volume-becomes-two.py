"""PUB-43. Right: one volume that is mounted at two paths shows the same files at both, or `import` says that it will not. Control: they are two volumes."""

from imported import CONTROL, Import, judge


def case():
    got = Import(
        {
            "compose.yaml": f"""
        services:
          app:
            image: example/app
            volumes:
              - uploads:/app/storage/uploads
              - {"other" if CONTROL else "uploads"}:/app/public/files
        volumes:
          uploads:
          other:
        """
        }
    )
    mounts = got.job("app")["mounts"]
    return got.compare(f"whether {mounts} is one volume", len({it["volume"] for it in mounts.values()}) == 1, not CONTROL, "uploads", "/app/")


judge(case)
