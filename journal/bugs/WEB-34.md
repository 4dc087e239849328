# WEB-34: a promise was `missed` above "None of these was late or failed"

**Found by** a model that tried the dashboard in a browser.

**How it showed.** The requests were late only at the gateway, and nothing said so.

**Cause.** The verdict counts both sides, and its sentence named neither.

**Fix.** The sentence, which `report` prints too, says how many the callers saw if that is more than the hosts did.

**Test.** `a_service_that_its_callers_cannot_reach_is_not_called_good`, in `crates/tailbound/tests/hosts/callers.rs`.
