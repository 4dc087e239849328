"""The old replica had two outages and has recovered. Its successor fails 9 of every 15, and a drain accepts it. --control: no outages."""

from lib import CONTROL, main
from proof import replace

old = ":." if CONTROL else ".....xxxxxxxxxx.....xxxxxxxxxx:."
main(lambda c: replace(c, "drain", old, ":xxxxxxxxx......", 65) == 0 and "a successor that fails 60% replaced a replica that fails none now")
