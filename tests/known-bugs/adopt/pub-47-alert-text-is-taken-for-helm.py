"""PUB-47. Right: a plain manifest is imported, though its ConfigMap holds another program's Go template. Control: the template calls no other."""

import json

from imported import CONTROL, Import, judge, workload


def case():
    text = "{{ .Status }}" if CONTROL else '{{ template "chat.title" . }}'
    pod = dict(volumes=[dict(name="config", configMap=dict(name="alerts"))])
    got = Import(
        {
            "app.yaml": json.dumps(workload("alerts", dict(volumeMounts=[dict(name="config", mountPath="/etc/alerts")]), pod), indent=1),
            "config.yaml": f"""
        apiVersion: v1
        kind: ConfigMap
        metadata:
          name: alerts
        data:
          alerts.yml: |
            title: '{text}'
        """,
        }
    )
    return bool(got.code) or text not in str(got.job("alerts")["files"]), got.error or "it was imported"


judge(case)
