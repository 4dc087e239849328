"""Job files that `validate` accepts with a meaning that their writer did not have. Needs no cluster.
--control: the neighbouring spellings, which are refused."""

from lib import CONTROL, main, tb

HEAD = 'name = "shop"\ncommand = ["/bin/shop"]\n'
FILES = (
    [
        '[env]\nMODE = "live"\npromise = "p99 under 25 ms at 800 rps"',
        '[env]\nmemory = "4GiB"',
        'promise = "p99 under 1,5 s at 800 rps"',
        'promise = "p99 under 25 ms at 1.500 rps"',
        'memory = "1,5 GB"',
        'cpu = "1,0"',
    ]
    if CONTROL
    else [
        '[env]\nMODE = "live"\npromise = "p99 under 25 ms"',
        '[env]\nmemory = "4G"',
        'promise = "p99 under 1,500 s at 800 rps"',
        'promise = "p99 under 1.500 ms at 800 rps"',
        'memory = "1,500 GB"',
        'cpu = "1,000"',
    ]
)


def case():
    taken = 0
    for text in FILES:
        code, out, err = tb("validate", "-", job=HEAD + text + "\n")
        print("%-62r -> %s" % (text, (out or err).splitlines()[0][:130]))
        taken += code == 0
    return taken, "%d of %d were accepted" % (taken, len(FILES))


main(case)
