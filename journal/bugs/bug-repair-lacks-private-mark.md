# Bug: `takes/on-air/` holds messages from an off period

- **Found by** an independent tester (a model).
- **How it showed.** A publisher was cut off during `air off`. Afterwards, 219 of its 1,842 off-air messages were in `takes/on-air/`.
- **Cause.** The recorder's repair request overtook the `AirReport`, so the publisher answered without the mark. The gateway
  added missing marks only to live packets.
- **Fix.** Live packets and repairs pass `AccessControl::import_packet`.
- **Test.** `RepairAccessTest.ARepairGetsTheMarkThatItsPublisherOmitted`.
