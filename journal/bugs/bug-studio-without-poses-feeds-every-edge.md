# A studio without camera poses fed up to 16 edges

Found by an independent tester (a model). A studio with `camera_count` was the origin of 6 edges, and sent 6.1 copies of its tracks.

**Cause.** The limit of one edge applied only to a site whose layout has cameras, and only poses fill the layout.

**Fix.** It applies to every site that knows a camera: from its layout, from a session, or from its stored list. A site whose first camera ever connects
after its edges ends all slots but one, and the other edges attach below that one. The tester's script now shows 1.0 copies.

**Test.** `OriginSlotTest`; both of its cases fail without the fix.
