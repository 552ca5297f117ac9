# Bug: images named by seconds and unpadded nanoseconds play out of order

- **Found by** an independent tester (a model), as a lead.
- **Cause.** `1700000001.33000001.png`, as a ROS script writes 33 ms, was read as a decimal fraction of 330 ms.
- **Fix.** A series is refused if it has fractions of nine digits and shorter ones, and none has a leading zero.
- **Cost.** A few images with nine decimals and no trailing zeros can look the same, and must be renamed too.
- **Test.** `ImageDirectoryTest.RefusesTimestampsWithUnpaddedNanoseconds`.
