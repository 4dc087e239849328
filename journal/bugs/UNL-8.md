# UNL-8: any team can run an image that root's login can pull

**Found by** a model that read the manual. It has not been run.

**Cause.** A host has one registry login and one store of images, as a Kubernetes node with its own credentials has.

**Open.** Nothing that Tailbound is told says which team an image belongs to. Two teams' job files that name one image differ only in the team, and the login names none.
So any rule that refuses the stranger also refuses the owner, whom the manual told to log in as root. A fix needs a login for each team, and a check of it even when the host has the image. That is a new feature, and was not built.
