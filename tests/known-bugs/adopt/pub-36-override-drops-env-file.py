"""PUB-36. Right: an override file's `env_file` is added to the first file's, as in Compose.
Each gives one name, not a list. Control: each gives a list of one.
"""

from imported import CONTROL, Import, judge


def case():
    form = "[%s]" if CONTROL else "%s"
    got = Import(
        {
            "compose.yaml": "services:\n  app:\n    image: example/app\n    env_file: " + form % "common.env",
            "compose.override.yaml": "services:\n  app:\n    env_file: " + form % "site.env",
            "common.env": "DATA_DIR=/srv/data\nMODE=common\n",
            "site.env": "MODE=site\n",
        }
    )
    return got.compare("the variables", got.env("app"), dict(DATA_DIR="/srv/data", MODE="site"), "env_file")


judge(case)
