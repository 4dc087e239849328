"""Submits two jobs through the package that openapi-python-client generates."""

# mypy: disable-error-code="import-not-found"

import os
import ssl

from tailbound_client import AuthenticatedClient
from tailbound_client.api.default import get_job, post_job_run, put_job
from tailbound_client.models import ErrorBody, TailboundJob


def main() -> None:
    client = AuthenticatedClient(
        base_url=os.environ["TAILBOUND_ADDR"],
        token=os.environ["TAILBOUND_TOKEN"],
        verify_ssl=ssl.create_default_context(cafile=os.environ["TAILBOUND_CACERT"]),
        httpx_args={"trust_env": False},
    )
    script = {"text": "#!/bin/sh\necho hello from run $TAILBOUND_RUN_ID"}
    second = TailboundJob.from_dict({"command": ["./run"], "files": {"run": script}, "tasks": 1, "after": ["first"]})
    applied = put_job.sync("second", client=client, body=second, idempotency_key="once")
    assert (applied.version, applied.run) == (1, 1), applied
    assert get_job.sync("second", client=client).runs[0].state == "waiting"

    assert post_job_run.sync("first", client=client, body=TailboundJob(command=["true"], tasks=2)).run == 1
    refusal = put_job.sync("third", client=client, body=TailboundJob(tasks=1))
    assert isinstance(refusal, ErrorBody) and refusal.error.field == "command", refusal


main()
