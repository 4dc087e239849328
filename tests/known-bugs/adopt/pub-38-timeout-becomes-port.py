"""PUB-38. Right: a number in the command that merely equals `PORT` stays as it is. Control: the timeout is another number."""

from imported import CONTROL, Import, judge


def case():
    timeout = "4000" if CONTROL else "5000"
    got = Import(
        {
            "compose.yaml": f"""
        services:
          app:
            image: example/app
            command: serve --timeout-ms {timeout}
            environment:
              PORT: 5000
        """
        }
    )
    return got.compare("the arguments", got.words("app"), ["serve", "--timeout-ms", timeout], "command", "timeout")


judge(case)
