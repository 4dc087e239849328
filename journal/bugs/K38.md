# K38: a host could draw a job's secrets by claiming a label

**Found by** a model, reading the manual at c88506b, and shown by a script.

**How it showed.** A host whose join token had no labels started with `--label tier=payments`, and was sent a job that required that label, with its secret.

**Cause.** The ledger knew a host's labels only from its own introduction. A token's labels were put in by the relay.

**Fix.** Enrolment commits the token's labels. The `require` of a job with secrets heeds only those, and `host` (`ledger/src/labels.rs`). So a relay
cannot invent a matching host either. Other jobs heed any label, as before: forbidding `--label` would have broken every cluster that uses it, and protected nothing more.

At the upgrade the labels that hosts have count as given, since the old ledger does not say where they came from.

**Test.** `separation::a_job_with_secrets_heeds_only_the_labels_of_a_join_token`. It fails on the earlier program.

**Cost.** One more write when a labelled host enrols. A host that enrolled after a restored backup must enrol again before such a job is placed on it.

**Left.** A relay still sees the secrets that pass through it, and can pose as an enrolled host. Closing that needs introductions that
hosts sign, and secrets that are encrypted for one host's key. That is a new design, and was not built:

- The ledger has only a digest of a host's key, and that key signs. Each host would need a second one, so an enrolled host must enrol again or hand it over through a relay that could swap it.
- A host's assignment is built once and sent as differences. Encrypted values must then be the same each time and on each server, or every assignment would change.
- A relay also carries tasks' logs, so it would still see whatever a task prints of a secret in a form that is not masked.

Signing introductions alone would gain nothing: a relay that cannot pose as a host can still read what it passes to the real one. `tests/known-bugs` has the case.
