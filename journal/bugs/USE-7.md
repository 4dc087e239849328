# USE-7: an image's variables sent a task's token to another collector

**Found by** a model tester.

**How it showed.** With `OTEL_EXPORTER_OTLP_TRACES_ENDPOINT` in the image, the agent counted none of a promise's spans, and that collector got the token.

**Cause.** The `OTEL_*` variables were weighed against the job's `env` and `secrets` before the image was known.

**Fix.** They are weighed again once it is, with those of the image's variables that the task's do not override. So a general endpoint or a sampler in an image
still gives way, as it did, while one for a single signal, or a proxy, counts as the job's own.

**Test.** `container_ends::an_images_own_collector_gets_neither_a_promises_traces_nor_the_token`. It fails on the earlier program.
