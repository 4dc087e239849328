"""YL-16. Discovery is asked for `jobs=checkout search`, or `checkout;search`. --control: `checkout,search`."""

from lib import CONTROL, say, until
from proxies import main


def case(c):
    c.up()
    for name in ("checkout", "search"):
        c.apply(dict(name=name, command=["sleep", "1000"], cpu=0.01, memory="32MiB"))
    until(lambda: len(c.get("/v1/discovery/prometheus")) == 2, 20, "the tasks")
    wrong = []
    for path in ("traefik", "prometheus"):
        for jobs in ["checkout,search"] if CONTROL else ["checkout%20search", "checkout;search"]:
            say(path, jobs, answer := c.api("GET", f"/v1/discovery/{path}?jobs={jobs}"))
            if answer[0] == 200 and not answer[1]:
                wrong.append(f"{path}?jobs={jobs}")
    return wrong and f"200 and an empty list, with no error, for {wrong}"


main(case)
