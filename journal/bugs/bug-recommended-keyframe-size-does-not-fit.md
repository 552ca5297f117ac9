# The recommended key-frame size does not arrive

Found by a developer (a model). Status said that key frames of 227 kB would fit a path of 20 Mbps and 180 ms. In the
simulator, 200 kB arrive, and 215 kB give no frame.

**Cause.** The size was the largest that admission accepts, and admission omits headers, queues and the viewer's last
hop.

**Fix.** The recommendation is 85% of that size.

**Test.** `SpaceMonitor.NamesAKeyFrameThatIsTooLargeWithASizeThatFits`, which had passed by the timing of its sample.
