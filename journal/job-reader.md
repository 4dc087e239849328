# Reading job files

**The problem.** The same job arrives as TOML from people and as JSON from programs. If the two had separate readers,
`validate` could pass a job that the server refuses. People also bring habits from Docker, Kubernetes and Nomad, which
disagree with each other.

## One tree, read by hand

| Option | Why not, or why |
|---|---|
| serde derive, with `deny_unknown_fields` | Considered, not built. The JSON side has no positions for values, so an error that compares two fields could not point at either. A number reaches it already parsed, so `VERSION = 1.10` would become `1.1` |
| Convert TOML to JSON, then read that | Considered, not built. It loses the line numbers |
| Parse each syntax with a library that keeps positions, into one small tree | Chosen. `toml` and `jsonc-parser` do the syntax, and every rule is written once |

The cost is that the JSON Schema cannot be derived from types. It comes from the table that also decides which keys are
known, and a test checks it against the fields that a job is written back with.

The client sends the job as it understood it, not the file. A property test checks that whatever is accepted reads back
as the same job, since otherwise an unchanged file would make a new version and replace every replica. For the same reason
amounts are exact decimals rather than floats, and lists whose order means nothing are sorted.

## Refuse or guess

A spelling is accepted if every convention reads it the same way. `512m` is 512 MiB to Docker and half a byte to
Kubernetes, and `1G` differs between them by 7%, so both are refused with the two fixes. So are `8.000 rps` and `cpu = "1,5"`.
`1GB` is taken as SI says. A bare `memory = 512` is bytes, as in the API, and is caught by the 1 MiB minimum. A misspelt key is
never corrected silently, even when the match is obvious: the file would then fail in any editor that uses the schema.

## What we got wrong

We rewrote three sample files in 99 ways, as editors and other programs save them. None was misread. But two ordinary forms
were refused: a number with a signed exponent (`5E-01`), which we had assumed nobody writes for cores although JSON encoders do,
and bare CR line ends. A non-breaking space before `=` got an error that pointed at what looked like a correct line. All three
are fixed, with tests.
