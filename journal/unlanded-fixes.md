# Fixes that were written after 7fcc8b21, and not landed

The branch `final`, at 911e65cd, has these fixes with their tests and records. Many leave a remainder.

- Volumes: LCO-1 to LCO-4, MVO-2 to MVO-4 and LOP-9.
- Hosts and `exec`: LOP-1 to LOP-4 and LOP-7, and the missing tests of GHO-1, 2, 4, 5, 6, 8 and 9.
- Deploys: LCL-1 to LCL-3, GPR-2, GPR-3, FCL-2, FCL-7, FCL-12 and FCL-13.
- Figures and routing: GFI-1, GFI-3, GFI-7, GFI-8, MRE-3, FVE-1 and FVE-2.

Each of its two full CI runs failed a different fault run: [LCI-2](bugs/LCI-2.md) and [LCI-3](bugs/LCI-3.md). The second was not traced to its root, so the fixes stayed out.

Model testers found about a dozen faults in their first forms. These lessons hold for another try:

- A rule that trusts a replica must go by the promise's strictest target. Going by the most lenient let failing versions through.
- Allowing `*name` in patterns easily allows globs such as `/*-preview`, which then match every path.
- Any filter can match a span's route, so a report must check for dilution under all of them.
- Making `exec` wait for a starting container let a cancelled command run later.

The promise checker ran four seeds on 7fcc8b21, on a loaded machine, and failed each. Acknowledged writes, linearizability, budgets and volume writes held in the three full runs.
Endpoint checks failed on LST-23 and FRE-5. The other failures were put down to load or to the checks, partly by inference. The checks `live_endpoints` and `members` are looser than the manual.
