"""PUB-46. Right: the password of a connection string in the form of Go's MySQL driver is not in the job file. Control: it is a URL."""

from imported import CONTROL, Import, judge


def case():
    text = "mysql://stats:Plum7Quince@sql.example:3306/" if CONTROL else "stats:Plum7Quince@tcp(sql.example:3306)/"
    got = Import({"compose.yaml": f"services:\n  exporter:\n    image: example/exporter\n    environment:\n      DATA_SOURCE_NAME: {text}\n"})
    return "Plum7Quince" in got.texts["exporter"], "the job has " + str(got.job("exporter").get("env"))


judge(case)
