"""Route forms that docs/tracing.md recommends are refused. --control uses forms without a star."""

import json

from lib import CONTROL, main


def case(c):
    bad = []
    for p in ["{name:.+}", "<path:name>"] if CONTROL else ["{name:.*}", ":name(.*)", "{*name}", "*name"]:
        (c.root / "a.json").write_text(json.dumps(dict(name="a", command=["true"], promise="p99 under 200 ms at 10 rps", spans=dict(include=["/files/" + p]))))
        if c.run("validate", "a.json").returncode:
            bad.append(p)
    return bad and f"refused: {bad}"


main(case)
