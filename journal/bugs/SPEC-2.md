# SPEC-2: after a restart of `tailbound-batch`, every batch task failed

**Found by** a model's review of c88506b, by reading. It then showed with that release's package on Debian 13.

**Cause.** systemd removes the empty cgroups of a unit that stops. The next launch made the class again as a bare folder, with no controllers, idle mark or egress program.

**Fix.** A launch that finds its class gone sets it up as a start does.

**Tests.** `groups::named_cgroups_are_used_whether_or_not_they_are_there_and_after_they_were_removed`, and a step of `packaging/test-deb`, which fails with the
earlier package. The first was run without the fix only on a hybrid tree, where it passes, since v2 has no controllers to lose there.

**Cost.** One `stat` for each hierarchy at each launch. A launch at the very moment of the restart can still fail.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
