"""PUB-48. Right: a Service's full name becomes an address, or `import` says that it will not resolve.
The manifests give no namespace, since that is chosen when they are applied. Another job uses the short name. Control: both do.
"""

from imported import CONTROL, judge, manifests, service, variables, workload


def case():
    url = "postgres://%s:5432/shop" % ("db" if CONTROL else "db.shop.svc.cluster.local")
    got = manifests(
        workload("db", dict(ports=[dict(containerPort=5432)])),
        service("db", "db", dict(port=5432)),
        workload("web", variables(DB_URL="postgres://db:5432/shop")),
        workload("reports", variables(DB_URL=url)),
    )
    return got.compare("DB_URL of reports", got.env("reports")["DB_URL"], "postgres://${ADDRESS_DB}/shop", "db.shop", "DB_URL")


judge(case)
