"""PUB-40. Right: a word that begins with # is an argument, as in Compose, and so are those after it. Control: the word has no #."""

from imported import CONTROL, Import, judge


def case():
    channel = "alerts" if CONTROL else "#alerts"
    got = Import(
        {
            "compose.yaml": f"""
        services:
          bot:
            image: example/bot
            command: "notify --channel {channel} --dry-run"
        """
        }
    )
    return got.compare("the words", got.words("bot"), ["notify", "--channel", channel, "--dry-run"], "command")


judge(case)
