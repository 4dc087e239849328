# YO-3: one folder that the agent could not list turned off the check of a volume

**Found by** a model tester, at 5d7a47e3.

**How it showed.** A volume had a folder of mode 000, or a path of over 4,096 bytes. Its data file was deleted while the job was stopped, and the replica started.

**Cause.** The listing gave up at the first error, so the seal stayed that of a running task.

**Fix.** Such a folder counts by its name, and the rest is listed. Other errors still give no listing, since they may pass, and a listing that depended on one would hold up a sound replica.

**Test.** `a_folder_that_cannot_be_listed_hides_no_loss_beside_it`.

**Left.** Changes inside such a folder are not seen. If the agent later gets root and sees more, the replica needs `volume accept`.
