"""PUB-53. Right: in an env file, a backslash before a single quote, within single quotes, gives that quote, as in Compose. Control: the value has double quotes."""

from imported import CONTROL, Import, judge


def case():
    line = '"Baker\'s corner"' if CONTROL else r"'Baker\'s corner'"
    got = Import({"compose.yaml": "services:\n  app:\n    image: example/app\n    env_file: app.env\n", "app.env": f"TITLE={line}\n"})
    return got.compare("TITLE", got.env("app")["TITLE"], "Baker's corner", "TITLE")


judge(case)
