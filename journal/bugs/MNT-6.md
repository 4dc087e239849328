# MNT-6: enrolling again took away the labels of a host's token

**Found by** a model tester, beside [RSC-2](RSC-2.md).

**How it showed.** A host had `tier=pay` from its token, and enrolled again with a token for its name, as the manual says. It then had no labels, and its job could not be restarted.

**Cause.** The ledger kept the labels, but the certificate got the new token's, which were none.

**Fix.** The certificate gets those of the earlier token.

**Test.** `separation::a_host_that_enrols_again_keeps_the_labels_of_its_earlier_token`, which failed without the fix. Its first form passed, since its job was placed before the new agent had registered.

**Limits.** Format 2 did not say whether a label came from a token. Fixing those would stop an agent whose `--label` changes, so such a host needs them in its token once more, as the manual now says.
