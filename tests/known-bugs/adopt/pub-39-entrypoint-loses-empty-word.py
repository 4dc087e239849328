"""PUB-39. Right: an empty word in `entrypoint` is kept. Without it, the flag before it takes the next word. Control: the words are in `command`."""

from imported import CONTROL, Import, judge


def case():
    got = Import(
        {
            "compose.yaml": f"""
        services:
          app:
            image: example/app
            {"command" if CONTROL else "entrypoint"}: ["app", "--url-prefix", "", "--read-only"]
        """
        }
    )
    return got.compare("the words", got.words("app"), ["app", "--url-prefix", "", "--read-only"], "entrypoint")


judge(case)
