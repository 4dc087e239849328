"""PUB-37. Right: a variable in a service's second `env_file` may use one from its first, as in Compose.
Here it is the path of the data, which comes out beside the volume. Control: both lines are in one file.
"""

from imported import CONTROL, Import, judge


def case():
    root, data = "APP_ROOT=/srv/app\n", "DATA_DIR=${APP_ROOT}/tmp/uploads\n"
    got = Import(
        {
            "compose.yaml": """
        services:
          app:
            image: example/app
            env_file: [first.env, second.env]
            volumes: ["state:/srv/app"]
        volumes:
          state:
        """,
            "first.env": root + data if CONTROL else root,
            "second.env": "" if CONTROL else data,
        }
    )
    return got.compare("DATA_DIR", got.env("app")["DATA_DIR"], "/srv/app/tmp/uploads", "APP_ROOT")


judge(case)
