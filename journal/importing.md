# Importing Compose files and Kubernetes manifests

A model that tried Tailbound as a new user had a Compose file and a Deployment, and got "a job file is TOML, not YAML" for both.
The converter had to list whatever it could not carry over, and the result had to run.

## Reading

| Option | Outcome |
|---|---|
| Typed schemas: `k8s-openapi` | Not used. A typed struct says which fields exist, not which ones the converter used, and it skips unknown fields silently. Its build time was not measured |
| `compose_spec` | MPL-2.0, which `deny.toml` does not allow |
| `docker-compose-types` | Has the same blind spot, and depends on `serde_yaml` by default, which is no longer kept |
| `serde-saphyr` into a JSON tree whose reads are tracked | **Chosen.** Only taking a value out marks it, so an unknown field, a misspelt one and one of the wrong type are all reported by one rule |

A test adds a field to every mapping of two fixtures, and expects a change or a note. It found that an object of which nothing was read
was reported with no field's name.

Compose's `${A:-b}` and its `.env` format are written here. `dotenvy` takes variables from the process, which a core crate must not.

## Our wrong guess: that a converter was enough

The first plan only translated fields. On paper, almost no real application would then have run:

| What manifests do | What a job could do | Added |
|---|---|---|
| Mount a volume at `/var/lib/postgresql/data`, or a file at `/etc/nginx/nginx.conf` | Only paths of the host's choice, so a database would have lost its data at each start | `mounts` |
| Give arguments to the image's entry point | Only replace both | `args` |
| `DB_HOST` and `DB_PORT` | One `ip:port` | `${ADDRESS_DB.host}`, `${ADDRESS_DB.port}` |
| A password and a host in one URL | A secret or an address, not both | `${secret.NAME}` |

Making names resolve would need no rewriting. But a router cannot listen on `127.x.y.z:5432` while PostgreSQL on the same host listens on `0.0.0.0:5432`,
so that needs a network namespace for each task. `${NAME}` for a secret would have changed what released files mean; the forms with a dot were errors or unused.

A file is mounted from a copy in the bundle. runc mounts as root, and a task could replace a file in its working folder with a link to any of the host's.

## Trials

| Input | Result |
|---|---|
| The 162 YAML files in the packages of `docker-compose-types` 0.24 and `compose_spec` 0.3 | 146 gave job files, all valid. 16 were refused with a cause: they are no Compose files, overrides with no base, or broken on purpose, or have nothing that starts |
| paperless-ngx's Compose file; WordPress and MySQL from the Kubernetes documentation; podinfo; two manifests of SkyPilot | Valid job files, with 0 to 2 points to fix each. None was run, since no registry was in reach |
| Dask's unrendered Helm chart | Refused, with the command that renders it |
| 60 variants of two of those files, as editors and people save them | 42 gave the same result, 8 were refused with a cause, and 10 had another value. A no-break space got a clearer message |
| nginx, two Python replicas, a migration and PostgreSQL, from a Compose file, with an image built locally | Ran on two hosts with no edit |
| Two Deployments of nginx, with a ConfigMap, a Secret, Services and an Ingress, and an image built locally | Ran on a `dev` cluster of two hosts with no edit. Requests passed the gateway and both jobs |
| 62 variants of the tests' two fixtures, and 52 of two job files | A host's name in other capitals or with a final dot was not rewritten, and no-break spaces in a command went unmentioned. Both are fixed, and a Markdown fence is now named. Each job file gave the same result, or was refused with its cause |

## Text that must stay as it was written

A host fills in `${PORT}`, and a job file has no escape for it. So Compose's `$${PORT}` and a manifest's plain `${PORT}` were filled in.

| Option | Outcome |
|---|---|
| An escape that agents read | Rejected. It would change what released files mean, and older agents would not know it |
| A secret for the dollar alone, since hosts fill in secrets last | Failed on a real cluster: `logs` hides a secret's value, so it would hide every dollar |
| A secret for the whole text | Chosen. `logs` shows `[secret]` for that text only. In a shell's script, where no quote can hide it, it becomes `${PORT-}` and needs no secret |

A JSON tree cannot hold a number of over 20 digits. That stopped the import, and worse, one of over 39 digits was silently rounded, as were `3.10` and the hash `12e34`. Such numbers are now taken from the text.
