# K38: a host could draw a job's secrets by claiming a label

**Found by** a model, reading the manual at c88506b, and shown by a script.

**How it showed.** A host whose join token had no labels started with `--label tier=payments`, and was sent a job that required that label, with its secret.

**Cause.** The ledger knew a host's labels only from its own introduction. A token's labels were put in by the relay.

**Fix.** Enrolment commits the token's labels. The `require` of a job with secrets heeds only those, and `host` (`ledger/src/labels.rs`). So a relay
cannot invent a matching host either. Other jobs heed any label, as before: forbidding `--label` would have broken every cluster that uses it, and protected nothing more.

At the upgrade the labels that hosts have count as given, since the old ledger does not say where they came from.

**Test.** `separation::a_job_with_secrets_heeds_only_the_labels_of_a_join_token`. It fails on the earlier program.

**Cost.** One more write when a labelled host enrols. A host that enrolled after a restored backup must enrol again before such a job is placed on it.

## A relay saw every secret

**Cause.** Assignments were signed for each start of each host, but not encrypted. Log queries and their answers were neither.

**Fix.** `hierarchy/src/seal/`. Each start of an agent signs a new X25519 key with its certificate's, and servers encrypt for it with HPKE at the point where they already
signed, after differences are computed. So nobody enrols again, and the ledger is unchanged. A log query is sealed too, and brings a key for its answer. A server that lacks a
host's key sends a request for it in place of the message, which is repeated as after any loss.

| Considered | Why not |
|---|---|
| The key in `Hello`, and so in the ledger | A certificate and a signature in every host's record, and log queries would wait for a commit |
| Also comparing the certificate's key with the enrolled digest | Giving a name away already revokes the old certificate. The two differ only after a restore, and then the digest is the stale one: it would shut the true host out |
| One HPKE context for each connection | Messages are lost and servers change, so each must open alone |

**Tests.** `relays::a_relays_whole_traffic_holds_no_secret_variable_or_output` taps both sides of a real relay, inside TLS. `seal`'s own test offers keys signed by a
relay, another host, another cluster and a revoked certificate.

**Cost.** One key exchange for each server and each start of a host, and one for each log answer. The first version made one for every message, on the link that also carries beacons.
On 4,000 simulated hosts, 60,000 replicas then took 8.5, 16.7 and 16.8 s to start, against 2.3 to 2.7 s at 273a428, and one run refused 8 writes. With one key for each start they take 2.3 to 2.5 s.

**Left.** A relay can still forge a host's reports and measurements.

## A relay could end a host's tasks

**Found by** a model that read the code, and shown with a mock relay.

**Cause.** A host believed two unsigned messages: a relay's list of revocations, and its refusal in the greeting. Either could name the host, which then ended its tasks.
The list could also name every other relay, which the host then refused until its agent restarted.

**Fix.** A relay follows its refusal with the servers' signed list, less the part about live tokens. The host believes only that. An unsigned list makes a host ask the servers at once,
and hang up if the relay names itself.

**Tests.** `a_relays_own_list_revokes_neither_a_host_nor_its_other_relays` and `a_relays_refusal_ends_a_hosts_tasks_only_with_a_servers_signature` in `revoked_relay.rs`. Both failed before.

**Cost.** A refused caller is sent the names of the revoked nodes and of the hosts with volumes, and the hashes of revoked tokens. Revoking a relay costs one signature for each host.
A relay of 0.4.0 sends no signed list, so a newer host that was forgotten keeps its tasks until it reaches a newer relay.

**A rule that was lost.** That fix let an answer with a new revocation renew the host's lease, so a revoked relay earned the host two more minutes of it as it was hung up on. Such an answer again
renews nothing, and the host asks once more without a pause. The test is `an_answer_with_a_new_revocation_renews_no_lease`. Once a relay has been revoked, each start of an agent costs a second signature.

**Left.** A lower relay still believes its parent's unsigned list. It must know the list before it passes anything up, and a parent of 0.4.0 sends the signed one later.

## Still open

The [known issues](../../docs/known-issues.md) list what is left.
