# A guest could request key frames of a forbidden camera

Found by a reviewer (a model), by reading. A predicted request reached the camera without a permission check.

**Cause.** Only ordinary requests need a subscription, which implies the permission.

**Fix.** A predicted request counts only while the gateway may send that stream to the viewer.

**Test.** `GuestBids.APredictedKeyframeRequestNeedsPermission`.
