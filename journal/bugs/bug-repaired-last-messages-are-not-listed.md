# A closed publisher's late messages were lost, some without a gap

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** A publisher lost its gateway for 0.9 s, published its last cues meanwhile, and was closed. A local subscriber fetched them, and a
  partitioned one got neither the 9 cues nor a gap. With 30% loss to the gateway, 5 and 6 of 16 publishers lost a cue that they published late.
- **Cause:** A message that has missed its deadline travels only as a repair. The publisher counted it as delivered once it had sent that repair,
  and the gateway put it into its cache, but neither into its receipt nor into the epoch's last sequence number.
- **Fix:** The gateway records a publisher's repair in both, and only a receipt ends the wait of a closing publisher. The subscriber repeats its
  request meanwhile. A repair that is still timely is not acknowledged, because live subscribers need the publisher's resend.
- **Cost:** A gateway of an earlier release acknowledges no repair, so closing after one takes the whole 3 s.
- **Tests:** `DataEpochTableTest.AMessageThatArrivesOnlyAsARepairIsAcknowledgedAndListed`, and
  `TrackPublisherTest.CountsTheMessagesThatNoGatewayHasAcknowledged`.
- **Remains:** A late message that no subscriber requests within the 3 s reaches no gateway. Subscribers get a gap for it.
