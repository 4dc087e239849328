# SPEC-12: any client could make the agent hold gigabytes

See [FIG-13](FIG-13.md).
