# PUB-47: An alert's text is taken for a Helm template

**Found by** a model tester, at 5d7a47e3.

**Trigger.** A ConfigMap has `{{ template "chat.title" . }}`, as Alertmanager's configuration does.

**Expected.** It is imported.

**What happened.** Exit code 2, "line 7 is a Helm template; render the chart first". Nothing is imported, and rendering cannot help.

**Cause,** from reading the code. `yaml.rs:32` searches the raw text, inside strings too.

**Open.** [Its test](../../tests/known-bugs/adopt/pub-47-alert-text-is-taken-for-helm.py) is expected to fail.
