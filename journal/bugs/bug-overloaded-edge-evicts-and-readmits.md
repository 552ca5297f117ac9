# Bug: an edge without CPU time admits and evicts spectators in a cycle, and reports that it has room

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Of 4,200 spectators on one core, 2,963 had a picture that came and went. `/healthz` gave one 503 in 19 requests.
- **Cause.** A loop refused only while it was saturated. It then ended every session under 10 s old, became idle and admitted them again.
- **Fix.** It admits up to a predicted load of 0.8, and ends sessions only when saturated with layer 0 alone ([design](../edge-admission.md)).
- **Tests.** `EdgeAdmission.ASteadyOverloadOfCpuTime*` and `ACoreThatBecomesSlower*`.
