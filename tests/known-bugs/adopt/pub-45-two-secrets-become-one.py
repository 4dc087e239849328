"""PUB-45. Right: two Secrets stay two, though the manifests do not hold them. They have one name, in two namespaces. Control: they have two names."""

from imported import CONTROL, judge, manifests, variables, workload


def case():
    uses = lambda name: variables(DB_PASSWORD=dict(secretKeyRef=dict(name=name, key="password")))
    got = manifests(workload("billing", uses("database"), namespace="money"), workload("blog", uses("blog-db" if CONTROL else "database"), namespace="site"))
    names = [got.job(it)["secrets"]["DB_PASSWORD"] for it in ("billing", "blog")]
    return got.compare(f"the number of secrets in {names}", len(set(names)), 2, "database")


judge(case)
