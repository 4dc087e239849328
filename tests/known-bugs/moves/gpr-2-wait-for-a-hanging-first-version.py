"""A first version hangs 5 s after each start. `apply --wait` never ends. --control: it is a second version."""

from lib import CONTROL, main
from live import deploy

main(lambda c: (code := deploy(c, [] if CONTROL else ["first"])) != 4 and f"--wait exits with {code}, not 4")
