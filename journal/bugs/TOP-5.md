# TOP-5: a second move could not be verified once a name was taken out of `volumes`

**Found by** a model tester, before 0.4.0 was released.

**How it showed.** The second move of an exact copy was refused with "cache is not the folder that the replica last ran on".

**Cause.** A launch renewed only the notes of the volumes that the job names. After the first move, the others' notes still described the first host's folders.

**Fix.** A launch also notes the other volumes in the folder, unless they have lost their data.

**Test.** `a_volume_that_is_no_longer_named_is_vouched_for_in_a_copy_and_its_stand_in_is_not` in `volumes/replica.rs`.

**Cost.** One more listing of the replica's folder at a launch.
