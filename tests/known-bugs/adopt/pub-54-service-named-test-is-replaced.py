"""PUB-54. Right: an override is merged into a service, whatever its name. Control: it is named `checks`, not `test`."""

from imported import CONTROL, Import, judge


def case():
    name = "checks" if CONTROL else "test"
    got = Import(
        {
            "compose.yaml": f"services:\n  {name}:\n    image: example/app:1\n    command: serve\n    environment: {{STAGE: trial}}\n",
            "compose.override.yaml": f"services:\n  {name}:\n    image: example/app:2\n",
        }
    )
    return got.compare("the words and variables", (got.words(name), got.env(name)), (["serve"], dict(STAGE="trial")))


judge(case)
