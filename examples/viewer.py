"""Prints the frames that suit one viewpoint. Usage: viewer.py CREDENTIAL GATEWAY..."""

import sys

import viewcast

TRANSIENT_CAUSES = (viewcast.Cause.BETWEEN_CAPTURES, viewcast.Cause.FRAME_MISSING)

if len(sys.argv) < 3:
    sys.exit(__doc__)

with viewcast.Viewer(sys.argv[2:], sys.argv[1], accepts_partial_frames=True) as viewer:
    # An OpenXR pose at eye height, 3 m from the origin and looking at it along -Z. A headset sets each new pose.
    viewer.set_pose(viewcast.Pose(position=(0, 1.6, 3), orientation=(0, 0, 0, 1)), fov_radians=1.6, max_stream_count=4)

    has_view = False
    while True:
        match viewer.wait_for_event(timeout_s=2):
            case viewcast.Instant(frames=frames):
                for frame in frames:
                    upper_sizes = "".join(f" + {len(layer.payload)}" for layer in frame.upper_layers)
                    print(f"{frame.stream}: {len(frame.payload)}{upper_sizes} bytes", flush=True)
            case viewcast.StreamStatus(detail=detail) if detail and detail.cause in TRANSIENT_CAUSES:
                pass  # The stream's next frame is expected. A renderer keeps showing the last one.
            case viewcast.StreamStatus(stream=stream, is_granted=False, reason=reason, detail=detail):
                print(f"{stream} is refused: {detail.message if detail else reason.name.lower()}", file=sys.stderr)
            case None if error := viewer.get_connection_error():
                print(error, file=sys.stderr)
            case viewcast.ViewSent(ranking=ranking):
                has_view = bool(ranking)
            case None if not has_view and (sites := viewer.get_layout()):
                stream = f"{sites[0].site_name}/0"
                print(f"no camera with a pose ([[cameras]]) is in view, so requesting {stream}", file=sys.stderr)
                viewer.set_ranking([stream])
