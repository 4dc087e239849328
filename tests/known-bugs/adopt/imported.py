"""Runs `tailbound import` on a few files in a temporary folder. It needs TAILBOUND_BIN and Python 3.11, but no root and no network.

Exit 1: the bug showed. 0: the product was right. 2: it could not judge. `--control` leaves the trigger out.
A wrong value is forgiven if `import` marks a point "to fix", or if a note has one of the words that the case gives. A control is never forgiven.
KEEP=1 keeps the folder, so that `docker compose config` can be run in it.
"""

import json
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import textwrap
import tomllib
import traceback

CONTROL = "--control" in sys.argv


class Import:
    def __init__(self, files, *words):
        self.folder = pathlib.Path(tempfile.mkdtemp(prefix="tb-import-"))
        try:
            for name, text in files.items():
                (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
                (self.folder / name).write_text(textwrap.dedent(text).lstrip("\n"))
            done = subprocess.run(
                [os.path.abspath(os.environ["TAILBOUND_BIN"]), "import", *(words or ["."]), "--out", "out", "--json"],
                cwd=self.folder,
                env={},
                capture_output=True,
                text=True,
                timeout=60,
            )
            self.code, self.error = done.returncode, done.stderr.strip()
            self.notes = [] if self.code else json.loads(done.stdout)["notes"]
            self.texts = {it.stem: it.read_text() for it in self.folder.glob("out/*.toml")}
            self.jobs = {name: tomllib.loads(text) for name, text in self.texts.items()}
            self.secrets = {it.name: it.read_text().removesuffix("\n") for it in self.folder.glob("out/secrets/*")}
        finally:
            print("  kept", self.folder) if os.environ.get("KEEP") else shutil.rmtree(self.folder)

    def job(self, name):
        if name not in self.jobs:
            raise LookupError(f"no job {name}: {self.error}")
        return self.jobs[name]

    def filled(self, name, text):
        return re.sub(r"\$\{secret\.(\w+)\}", lambda it: self.secrets[self.job(name)["secrets"][it[1]]], text)

    def env(self, name):
        """The job's variables, with its secrets filled in."""
        job = self.job(name)
        return {key: self.filled(name, it) for key, it in job.get("env", {}).items()} | {
            key: self.secrets.get(it) for key, it in job.get("secrets", {}).items()
        }

    def words(self, name):
        return [self.filled(name, it) for it in self.job(name).get("command", []) + self.job(name).get("args", [])]

    def told(self, *words):
        said = [f"{it['field']} {it['text']}" for it in self.notes] + [self.error]
        return not CONTROL and (any(it["kind"] == "to fix" for it in self.notes) or any(word in text for word in words for text in said))

    def compare(self, what, got, right, *words):
        return got != right and not self.told(*words), f"{what}: {got!r}, and right is {right!r}. Told: {self.told(*words)}"


def workload(name, container=None, pod=None, kind="Deployment", spec=None, **metadata):
    template = dict(metadata=dict(labels=dict(app=name)), spec=dict(containers=[dict(name=name, image="example/" + name) | (container or {})]) | (pod or {}))
    return dict(
        apiVersion="apps/v1",
        kind=kind,
        metadata=dict(name=name) | metadata,
        spec=dict(selector=dict(matchLabels=dict(app=name)), template=template) | (spec or {}),
    )


def service(name, app, *ports, **spec):
    return dict(apiVersion="v1", kind="Service", metadata=dict(name=name), spec=dict(selector=dict(app=app), ports=list(ports)) | spec)


def variables(**all):
    return dict(env=[dict(name=name, value=it) if isinstance(it, str) else dict(name=name, valueFrom=it) for name, it in all.items()])


def manifests(*objects):
    return Import({"all.yaml": "\n---\n".join(json.dumps(it, indent=1) for it in objects) + "\n"})


def on_host(job, command):
    """The imported job with a program of the host in its image's place, so that no registry is needed."""
    return {key: it for key, it in job.items() if key not in ("image", "args", "mounts")} | dict(command=command)


def judge(case):
    """`case()` gives whether the bug showed, and one line that says what was seen."""
    try:
        shown, seen = case()
    except Exception:
        print("CANNOT JUDGE:", traceback.format_exc())
        sys.exit(2)
    print("BUG:" if shown else "RIGHT:", seen)
    sys.exit(int(bool(shown)))
