"""Scenario generation, the optimal bound and benchmarks. `./run generate`, `bound` and `benchmark` start them."""
