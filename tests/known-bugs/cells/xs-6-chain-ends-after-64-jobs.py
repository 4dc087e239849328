"""XS-6. A promise is carried to only 64 of the jobs down its chain, and nothing says so.

`front` calls nine services, and each of those calls eight of its own. The last of these promises less than is asked of it,
so `front` must stay on probation. `--control` has five services in the middle, which makes 45 jobs in all.
"""

from cell import CONTROL, CannotJudge, each, main, say, service, until

MIDDLE, LEAVES = 5 if CONTROL else 9, 8


def case(c):
    c.up()
    c.add("w1", 200)
    c.settle()
    # Every replica has a host to itself, whose router reports one call a second to each job in its `calls`.
    job = lambda rate, replicas=1, **more: service(replicas, cpu=17, promise=f"p99 under 25 ms at {rate} rps", **more)
    middle, weak = [f"middle-{n}" for n in range(MIDDLE)], f"middle-{MIDDLE - 1}-leaf-{LEAVES - 1}"
    for name in middle:
        leaves = [f"{name}-leaf-{n}" for n in range(LEAVES)]
        each(lambda leaf: c.put(leaf, job(2 if leaf == weak else 100)), leaves)
        c.put(name, job(50, 5, calls=leaves))
    c.put("front", job(50, 5, calls=middle))

    links = lambda name: {link["to"]: link for link in c.get(f"/v1/jobs/{name}").get("calls", [])}
    until(lambda: all(link["rate"] is not None for name in ("front", *middle) for link in links(name).values()), 90, "the calls to be counted", step=3)
    if (link := links(middle[-1])[weak])["verdict"] != "over_promise":
        raise CannotJudge(link)
    say(f"{middle[-1]} is told of {weak}: {link['message']}")
    until(lambda: c.get(f"/v1/jobs/{middle[0]}").get("promise_state") == "holding", 60, "a promise to hold", step=2)
    is_holding = until(lambda: c.get("/v1/jobs/front").get("promise_state") == "holding", 15, step=1)
    say(f"front lists {len(links('front'))} of the {MIDDLE * (1 + LEAVES)} jobs down its chain, and is {c.get('/v1/jobs/front')['promise_state']}")
    return is_holding and f"front is holding, although {weak} promises less than its callers ask"


main(case)
