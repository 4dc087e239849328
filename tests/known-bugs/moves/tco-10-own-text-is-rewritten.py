"""Once a team `data` exists, another team's own `data/input.csv` reads "(another team's job)" in its history.
--control: no such team."""

from lib import CONTROL, main


def case(c):
    c.up(relays=0, hosts=0)
    for team in ["pay"] + ["data"] * (not CONTROL):
        c.cli("team", "set", team)
    token = c.cli("token", "create", "ci", "--role", "deployer", "--team", "pay").stdout.strip()
    for env in ({}, dict(INPUT="data/input.csv")):
        c.apply(dict(name="api", command=["/bin/sleep", "999"], env=env), token=token)
    changes = c.get("/v1/jobs/api/history", token=token)["versions"][0]["changes"]
    if "data/input.csv" not in changes:
        return f"history shows {changes}"


main(case)
