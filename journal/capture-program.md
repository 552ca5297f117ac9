# The capture program

**Problem.** A model that played a dance company had to write its own capture program, because the only one was a
RealSense example without background removal, reconnection or dancer positions.

**Where the SDKs run.**

| Option | Consequence |
| --- | --- |
| Link every SDK into `viewcast` | Each gateway installs them. conda-forge's librealsense also needs a newer libstdc++ than Debian's |
| Plugins in one capture process | That libstdc++ still conflicts, and an SDK that hangs on an unplugged camera stops all cameras |
| **A driver process for each camera, which writes the raw pipe** | Copies through a pipe. Reconnection is one mechanism, a restart, and it also serves users' own drivers |

**Libraries.** OpenCV's image codecs and ArUco module bring GDAL and most of OpenCV's other modules on Debian. stb_image,
AprilTag and libharu do the same jobs here with three small packages. The price is that TIFF and EXR depths are refused.

**Roofline.** A RealSense writes 3.6 MB a frame, 30 times a second. At about 5 GB/s, reading two frames for each one that
is published takes 1.4 ms, and encoding takes 2.5 to 4.5 ms. Measured with a rendered dancer of 11,500 pixels and doubled
colour, under a load of 70 on 32 cores: 3.3 ms to read, 8.4 ms to extract, register and encode, and 1.4 ms to locate
dancers and check for a bump. That is twice the roofline, and a fifth of a core, so it was not tuned. Only foreground
pixels are registered, where the example projected every pixel.

**What failed.**

- OpenNI2's dummy device states no field of view, so the test loads a software camera of its own. That camera showed that
  the driver could not have worked: OpenNI2 refuses one listener on two streams.
- Debian's fakenect aborts on registered depths. The test replaces that one function, so libfreenect's registration is
  not tested.
- Learning the room at the first start was rejected, because a dancer who stands still would be erased for good.
- A frame of another size than the learned room first ended the process. A RealSense that reconnects on USB 2 does that,
  and would have stopped the machine's other cameras.

**A camera's fault.** Ending only the failed camera would lose it for good, where a supervisor used to restart the whole
command. So it keeps reconnecting, and the command exits only when no camera is usable.

**Aligning directories.** A take's positions are the union of its cameras' numbers. Dividing each number by the median
step was rejected: it would stretch a take that was subsampled unevenly, or whose names are clock times.

**Not done.** No camera was tested as hardware. A bumped camera is reported only in the log. A studio with several
machines locates its dancers from the cameras of one.
