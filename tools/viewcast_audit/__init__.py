"""A black-box audit of the promises: real gateways under load and faults, recorded by clients of the public SDK."""
