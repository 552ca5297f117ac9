"""One viewer of the picture benchmark. It follows a list of rankings, and saves which picture it had at each tick."""

import pickle
import time
from dataclasses import dataclass, field
from pathlib import Path

from picture_camera import PERIOD_NS

import viewcast

# A picture is shown for at most this many further ticks. After that its stream is blank.
MAX_HOLD_TICK_COUNT = 3


@dataclass(frozen=True)
class Slot:
    """What a viewer showed of one ranked stream at one tick: the first layer_count layers of shown_tick."""

    tick: int
    stream: str
    rank: int
    shown_tick: int
    layer_count: int


@dataclass
class ViewerRecord:
    slots: list[Slot] = field(default_factory=list)
    # For each turn after the first view, the time until rank 1 had all layers, or else until the next turn.
    sharp_delays_ms: list[float] = field(default_factory=list)


@dataclass(frozen=True)
class Viewer:
    rankings: list[tuple[int, list[str]]]  # Each with its first tick.
    layer_count: int
    output_path: Path

    def receive_frames(self, address: str, credential: Path, start_time_ns: int, tick_count: int) -> None:
        record = ViewerRecord()
        views: dict[int, list[str]] = {}  # By view_id.
        rankings: dict[int, list[str]] = {}  # By tick, of the instant that held it.
        layer_counts: dict[tuple[str, int], int] = {}  # By stream and tick.
        end_ticks = [tick for tick, _ in self.rankings[1:]] + [tick_count + 5]
        with viewcast.Viewer([address], credential, accepts_partial_frames=True) as viewer:
            for (start_tick, ranking), end_tick in zip(self.rankings, end_ticks, strict=True):
                turn_time_ns = time.monotonic_ns()
                sharp_time_ns = end_time_ns = start_time_ns + end_tick * PERIOD_NS
                viewer.set_ranking(ranking)
                while (remaining_ns := end_time_ns - time.monotonic_ns()) > 0:
                    event = viewer.wait_for_event(remaining_ns / 1e9)
                    if isinstance(event, viewcast.ViewSent):
                        views[event.view_id] = event.ranking
                    if not isinstance(event, viewcast.Instant):
                        continue
                    for frame in event.frames:
                        tick = round((1000 * frame.source_capture_time_us - start_time_ns) / PERIOD_NS)
                        rankings[tick] = views[event.view_id]
                        layer_counts[frame.stream, tick] = 1 + len(frame.upper_layers)
                        if frame.stream == ranking[0] and 1 + len(frame.upper_layers) == self.layer_count:
                            sharp_time_ns = min(sharp_time_ns, time.monotonic_ns())
                if start_tick > 0:
                    record.sharp_delays_ms.append((sharp_time_ns - turn_time_ns) / 1e6)
        ranking = self.rankings[0][1]
        for tick in range(tick_count - 1):
            ranking = rankings.get(tick, ranking)
            for rank, stream in enumerate(ranking, start=1):
                held_ticks = range(tick, tick - MAX_HOLD_TICK_COUNT - 1, -1)
                shown_tick = next((held for held in held_ticks if (stream, held) in layer_counts), tick)
                record.slots.append(Slot(tick, stream, rank, shown_tick, layer_counts.get((stream, shown_tick), 0)))
        self.output_path.write_bytes(pickle.dumps(record))
