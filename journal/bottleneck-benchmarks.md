# The estimator on each kind of bottleneck

These figures were recorded before commit b717a41. Means of seeds 1 to 8 (`full_link`: 1 to 4) of `./run simulate bench/capacity/NAME.json --output-directory DIR --seed N`, with 15 Mbps streams:

| scenario | figure | result |
| --- | --- | --- |
| `full_link`, `full_link_layered`: 200 Mbps | payload on time, of the raw capacity | 90% (12 whole streams), 94% |
| `halved_link`, `halved_uplink` | `view_quality` | 0.77, 0.83 |
| `policed_uplink`, `policed_downlink` | frames delivered by rank | 100% at all |
| `tcp_upload`: a 50 ms FIFO | the same | 100, 100, 100, 100, 99, 98% |
| `tcp_upload_fq_codel`: five streams fit | the same | 100, 100, 100, 99, 80, 64% |
| `wifi_viewer`: five fit; 1% loss, pauses of 150 ms | the same | 99% or more for those five |

`build/capacity_tests` asserts that a full link's estimate is within 2%, or 2.5% under jitter and loss, and that of a shaper or
policer within 5%.
