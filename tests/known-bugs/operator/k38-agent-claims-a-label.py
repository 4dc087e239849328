"""K38: a host whose join token gave no labels claims one, and is sent a job's secret.
Control: its token fixes another label."""

from lib import CONTROL, ask, main, say, until


def case(c):
    c.up(hosts=0)
    c.cli("secret", "set", "card-key", input="hunter2222")
    c.hosts, c.extra = ["h1"], dict(h1=["--label", "tier=payments"])
    c.join_token("h1", *["--label", "tier=public"] * CONTROL, named=False)
    c.start("h1")
    until(lambda: c.fresh() or c.running["h1"].poll() is not None, 20, "the host")
    done = c.apply(c.store(require=dict(tier="payments"), secrets=dict(KEY="card-key")), "--wait", check=False)
    say(done.text)
    if done.returncode == 0 and ask(c.port("db"), "env KEY") == "hunter2222":
        return "a label that the join token did not give drew the secret"


main(case)
