"""In a container, a reader under `timeout` takes the cut input of `exec` for the whole. Control: no `timeout`. Needs podman and busybox."""

import subprocess

from lib import CONTROL, CannotJudge, Cluster, main, until

IMAGE = """mkdir -p image/bin
cp /usr/bin/busybox /usr/bin/timeout image/bin
for name in sh sleep cat mv true; do ln -s busybox image/bin/$name; done
cp --parents -L $(ldd image/bin/busybox image/bin/timeout | grep '(0x' | grep -o '/[^ ]*' | sort -u) image
tar -C image -cf image.tar .
podman import -q image.tar localhost/bb:1"""


def import_image(c: Cluster) -> None:
    """Puts the image into an empty store, which only this mount namespace sees."""
    for folder in ("/var/lib/containers", "/run", "/dev/shm"):
        c.mount("-t", "tmpfs", "-o", "size=500m", "tmpfs", folder)
    if not subprocess.getoutput("podman info --format {{.Store.GraphRoot}} 2>/dev/null").startswith("/var/lib/containers/"):
        raise CannotJudge("the store is not our own")
    subprocess.run(["sh", "-ec", IMAGE], cwd=c.root, check=True)


def case(c):
    import_image(c)
    c.extra["h1"] = ["--volume-dir", c.root / "vols"]
    c.up()
    c.apply({"name": "db", "class": "reserved", "image": "localhost/bb:1", "command": ["sleep", "900"], "cpu": 0.05, "memory": "64MiB", "volumes": ["data"]})
    until(lambda: c.cli("exec", "db", "--", "true", check=False).returncode == 0, 30, "the container", step=0.5)
    run = lambda script, **how: c.cli("exec", "db", "--", "sh", "-c", "cd $VOLUME_DATA; " + script, check=False, **how).stdout
    run("cat > conf", input="old and whole")
    script = f"cd $VOLUME_DATA; {'' if CONTROL else '/bin/timeout 600'} sh -c 'cat > new && mv new conf' > log 2>&1; echo copied"
    client = subprocess.Popen(
        [c.bin, "exec", "db", "--", "sh", "-c", script], env=dict(TAILBOUND_ADDR=c.urls(), TAILBOUND_TOKEN=c.token), stdin=subprocess.PIPE
    )
    try:
        client.stdin.write(b"first half")
        client.stdin.flush()
        until(lambda: run("cat new") == "first half", 15, "the first half")
    finally:
        client.terminate()
        client.wait()
    [conf] = c.root.glob("vols/h1/db.*/data/conf")
    if until(lambda: conf.read_text() != "old and whole", 40):
        return f"the cut input was taken for the whole: the volume's file now holds {conf.read_text()!r}"


main(case)
