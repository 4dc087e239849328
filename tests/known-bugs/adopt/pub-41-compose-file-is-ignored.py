"""PUB-41. Right: for a folder, `import` reads the files that COMPOSE_FILE in its .env names, as Compose does, or says that it does not.
Control: those files are named on the command line.
"""

from imported import CONTROL, Import, judge


def case():
    got = Import(
        {
            ".env": "COMPOSE_FILE=compose.yaml:compose.live.yaml\n",
            "compose.yaml": "services:\n  app:\n    image: example/app\n",
            "compose.override.yaml": "services:\n  app:\n    environment: {SKIP_LOGIN: 'true'}\n",
            "compose.live.yaml": "services:\n  app:\n    deploy: {replicas: 3}\n",
        },
        *(["compose.yaml", "compose.live.yaml"] if CONTROL else []),
    )
    if got.code and got.told("COMPOSE_FILE"):
        return False, got.error
    return got.compare("the replicas and variables", (got.job("app").get("replicas", 1), got.env("app")), (3, {}), "COMPOSE_FILE")


judge(case)
