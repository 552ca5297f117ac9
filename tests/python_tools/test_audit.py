"""The audit's checker passes a faultless record, and reports each fault that is planted in it."""

import copy
import dataclasses
import unittest
from collections.abc import Callable

from viewcast_audit import plan
from viewcast_audit.fault_checks import check_run
from viewcast_audit.records import Record, Run

SECOND_US = plan.SECOND_US
PERIOD_US = 66_667
LATENCY_US = 100_000
TICK_COUNT = 270
VIEWER = "ber/v0"
RANKING = ["nyc/0", "nyc/1", "nyc/3", "tyo/0"]
STOP_TICK = 165
PLAN = plan.Plan(
    TICK_COUNT * PERIOD_US,
    1,
    [plan.Fault("revoke", "nyc", 4 * SECOND_US, 0, False), plan.Fault("stop", "nyc", 11 * SECOND_US, 0, False)],
    {VIEWER: [plan.View(0, RANKING)]},
    is_field=True,
    seed=1,
)
BASIC_PLAN = dataclasses.replace(PLAN, is_field=False)


def make_record(event: str, time_us: int, **fields: object) -> Record:
    return {"event": event, "time_us": time_us, **fields}


def make_digests(stream: str, tick: int) -> list[str]:
    return [f"{stream}@{tick}", f"{stream}@{tick} layer 1"]


def make_run() -> Run:
    frames = [
        make_record(
            "frame",
            tick * PERIOD_US,
            tick_time_us=tick * PERIOD_US,
            stream=stream,
            digests=make_digests(stream, tick),
            keyframe_flags=[stream != "nyc/3" or tick % 30 == 0] * 2,
        )
        for stream in plan.STREAMS
        for tick in range(TICK_COUNT)
    ]
    records = [make_record("view_sent", 0, view_id=1, ranking=RANKING), make_record("view_acked", 1, view_id=1)]
    records += [make_record("status", 2, stream=stream, state="granted", cause=["none", ""]) for stream in RANKING]
    records += [
        make_record(
            "instant",
            tick * PERIOD_US + LATENCY_US,
            view_id=1,
            frames=[[name, *make_digests(name, tick)] for name in RANKING],
            worst_case_spread_us=33_000,
            is_deadline_verified=True,
            is_window_verified=True,
        )
        for tick in range(TICK_COUNT)
    ]
    records.append(make_record("end", PLAN.duration_us + LATENCY_US))
    operations = [
        make_record(event, fault.time_us, kind=fault.kind, site=fault.site, has_storm=False)
        for fault in PLAN.faults
        for event in ("fault", "healed")
    ]
    messages = [make_record("message", tick * PERIOD_US, track="nyc/voice", digest=tick) for tick in range(TICK_COUNT)]
    deliveries = [
        message
        | make_record(
            "message",
            message["time_us"] + LATENCY_US,
            capture_time_us=message["time_us"],
            error_bound_us=2000,
            is_deadline_verified=True,
        )
        for message in messages
    ]
    reliable_deliveries = [make_record("subscribed", -1)]
    reliable_deliveries += [
        delivery | {"sequence": delivery["digest"] + 1, "is_late": False} for delivery in deliveries
    ]
    return Run(frames, {VIEWER: records}, operations, messages, {"ber": deliveries}, {"ber": reliable_deliveries})


def get_instant(run: Run, tick: int) -> Record:
    return next(record for record in run.viewers[VIEWER] if record["time_us"] == tick * PERIOD_US + LATENCY_US)


def get_frame(run: Run, digest: str) -> Record:
    return next(frame for frame in run.frames if frame["digests"][0] == digest)


def insert_record(run: Run, event: str, time_us: int, **fields: object) -> None:
    run.viewers[VIEWER].append({"cause": ["none", ""]} | make_record(event, time_us, **fields))
    run.viewers[VIEWER].sort(key=lambda record: record["time_us"])


def remove_frames(run: Run, ticks: range, streams: list[str]) -> None:
    for tick in ticks:
        instant = get_instant(run, tick)
        instant["frames"] = [frame for frame in instant["frames"] if frame[0] not in streams]


def replace_digest(run: Run, tick: int, digest: str) -> None:
    get_instant(run, tick)["frames"][0][1] = digest


def add_operation(run: Run, event: str, **fields: object) -> None:
    run.operations.append(make_record(event, 0, site="nyc", **fields))


def add_cut(run: Run, kind: str, has_takeover: bool) -> None:
    add_operation(run, "cut", kind=kind, end_time_us=plan.LONG_FAULT_US, has_takeover=has_takeover)


def add_camera_outage(run: Run) -> None:
    """The cameras of nyc are killed at time 0, but their records have no gap."""
    add_operation(run, "fault", kind="camera_outage", has_storm=True)
    insert_record(run, "status", 2_500_000, stream="nyc/0", state="offline")


def add_off_air_period(run: Run, exit_code: int = 0) -> None:
    add_operation(run, "off_air", end_time_us=SECOND_US, exit_codes=[exit_code, 0])


def leak_only_frames(run: Run) -> None:
    add_off_air_period(run)
    run.subscribers.clear()
    run.reliable_subscribers.clear()


def leak_only_track_messages(run: Run) -> None:
    add_off_air_period(run)
    remove_frames(run, range(30), RANKING[:3])
    run.reliable_subscribers.clear()


def leak_only_reliable_messages(run: Run) -> None:
    add_off_air_period(run)
    remove_frames(run, range(30), RANKING[:3])
    run.subscribers.clear()


def replace_reliable_message_by_gap(run: Run, reason: str) -> None:
    run.reliable_subscribers["ber"][10].update(event="gap", reason=reason, count=1)


def add_spectator(run: Run) -> None:
    run.viewers[plan.SPECTATORS[0]] = copy.deepcopy(run.viewers[VIEWER])


def blank_spectator_after_edge_fault(run: Run) -> None:
    remove_frames(run, range(50, 66), RANKING)
    add_spectator(run)
    run.viewers[VIEWER] = make_run().viewers[VIEWER]
    run.operations.append(make_record("edge_fault", 50 * PERIOD_US, kind="crash_edge"))


def deliver_late_frame_to_spectator(run: Run, age_us: int) -> None:
    add_spectator(run)
    run.viewers[plan.SPECTATORS[0]][-2].update(time_us=269 * PERIOD_US + age_us)


def insert_refusal(run: Run, cause: str, reason: str = "offline") -> None:
    insert_record(run, "status", 3 * SECOND_US, stream="tyo/0", state=reason, cause=[cause, "tyo"])


def rename_viewer(run: Run, name: str) -> None:
    run.viewers[name] = run.viewers.pop(VIEWER)


def deliver_partial_frame_to_viewer_of_whole_frames(run: Run) -> None:
    get_instant(run, 20)["frames"][0].pop()
    rename_viewer(run, "ber/v1")


def refuse_as_unsynchronized_with_site_scope(run: Run) -> None:
    insert_record(run, "status", SECOND_US, stream="tyo/0", state="unsynchronized")
    rename_viewer(run, "ber/v2")


def list_failed_checks(run: Run, run_plan: plan.Plan = PLAN) -> set[str]:
    return {violation.check for violation in check_run(run, run_plan).violations}


PLANTED_FAULTS: list[tuple[str, Callable[[Run], object]]] = [
    ("integrity.digest", lambda run: replace_digest(run, 20, "corrupt")),
    ("integrity.digest", lambda run: replace_digest(run, 20, "nyc/1@20")),
    ("integrity.order", lambda run: replace_digest(run, 20, "nyc/0@19")),
    ("integrity.late", lambda run: get_instant(run, 269).update(time_us=269 * PERIOD_US + 300_001)),
    ("integrity.undecodable", lambda run: remove_frames(run, range(20, 21), ["nyc/3"])),
    ("rank.unranked", lambda run: get_instant(run, 20)["frames"].append(["lon/0", "lon/0@20"])),
    ("rank.not_granted", lambda run: insert_record(run, "status", SECOND_US, stream="nyc/0", state="bandwidth")),
    ("rank.missing", lambda run: remove_frames(run, range(1), ["nyc/0"])),
    ("rank.missing", lambda run: remove_frames(run, range(20, 21), ["nyc/0"])),
    ("rank.silence", lambda run: remove_frames(run, range(20, 36), ["tyo/0"])),
    ("view.id_order", lambda run: insert_record(run, "view_sent", SECOND_US, view_id=1, ranking=RANKING)),
    ("view.regression", lambda run: get_instant(run, 20).update(view_id=0)),
    ("view.unacknowledged", lambda run: run.viewers[VIEWER].pop(1)),
    ("view.timeout", lambda run: remove_frames(run, range(7), ["tyo/0"])),
    ("view.recovery", lambda run: remove_frames(run, range(STOP_TICK, STOP_TICK + 14), ["tyo/0"])),
    ("sync.spread", lambda run: get_frame(run, "nyc/0@20").update(time_us=20 * PERIOD_US + 33_001)),
    ("sync.order", lambda run: get_frame(run, "nyc/0@20").update(time_us=19 * PERIOD_US)),
    ("stop.frame_loss", lambda run: remove_frames(run, range(STOP_TICK, STOP_TICK + 1), ["nyc/0"])),
    ("stop.exit", lambda run: add_operation(run, "stopped", exit_code=0, duration_us=2_000_001)),
    ("process.exit", lambda run: add_operation(run, "unexpected_exit")),
    ("process.roles", lambda run: add_operation(run, "roles", roles=["active", "active"])),
    ("liveness.blank", lambda run: remove_frames(run, range(240, 265), RANKING)),
    ("liveness.refusal", lambda run: insert_record(run, "status", SECOND_US, stream="tyo/0", state="unreachable")),
    ("reason.untrue", lambda run: insert_record(run, "status", 3 * SECOND_US, stream="tyo/0", state="offline")),
    ("reason.untrue", lambda run: insert_record(run, "status", 3 * SECOND_US, stream="tyo/0", state="keyframe")),
    ("reason.untrue", refuse_as_unsynchronized_with_site_scope),
    ("reason.untrue", lambda run: insert_refusal(run, "off_air", reason="keyframe")),
    ("reason.untrue", lambda run: insert_refusal(run, "not_permitted", reason="keyframe")),
    (
        "reason.cause",
        lambda run: insert_record(
            run, "status", 3 * SECOND_US, stream="tyo/0", state="unreachable", cause=["site_down", "tyo"]
        ),
    ),
    (
        "reason.cause",
        lambda run: insert_record(run, "status", 1, stream="tyo/0", state="offline", cause=["camera_offline", "nyc"]),
    ),
    ("reason.site_down", lambda run: add_operation(run, "fault", kind="site_outage", has_storm=True)),
    ("reason.untrue", add_camera_outage),
    ("reason.offline", add_camera_outage),
    ("isolation.roles", lambda run: add_cut(run, "cut_site", has_takeover=True)),
    ("isolation.takeover", lambda run: add_cut(run, "cut_gateway", has_takeover=False)),
    ("isolation.delivery", lambda run: add_cut(run, "cut_gateway", has_takeover=True)),
    ("revocation.camera", lambda run: get_instant(run, 200)["frames"].append(["lon/4", "lon/4@200"])),
    ("revocation.viewer", lambda run: run.viewers.update({plan.REVOKED_VIEWER: run.viewers[VIEWER]})),
    ("integrity.undecodable", lambda run: get_instant(run, 20)["frames"][2].pop()),
    ("air.leak", leak_only_frames),
    ("air.leak", leak_only_track_messages),
    ("air.leak", leak_only_reliable_messages),
    ("air.exit", lambda run: add_off_air_period(run, exit_code=1)),
    ("air.reason", lambda run: insert_refusal(run, "off_air")),
    ("guest.leak", lambda run: run.viewers.update({plan.GUEST_VIEWER: run.viewers[VIEWER]})),
    ("guest.blank", lambda run: run.viewers.update({plan.GUEST_VIEWER: run.viewers[VIEWER][:2]})),
    ("guest.reason", lambda run: insert_refusal(run, "not_permitted")),
    ("layer.digest", lambda run: get_instant(run, 20)["frames"][0].__setitem__(2, "nyc/0@19 layer 1")),
    ("layer.limit", lambda run: rename_viewer(run, "ber/v2")),
    ("layer.partial", deliver_partial_frame_to_viewer_of_whole_frames),
    ("timing.spread_claim", lambda run: get_instant(run, 20).update(worst_case_spread_us=-1)),
    ("liveness.unverified", lambda run: get_instant(run, 255).update(is_window_verified=False)),
    ("liveness.track", lambda run: run.subscribers["ber"].__delitem__(slice(255, 257))),
    ("track.digest", lambda run: run.subscribers["ber"][20].update(track="lon/voice")),
    ("track.order", lambda run: run.subscribers["ber"][20].update(digest=19)),
    ("track.late", lambda run: run.subscribers["ber"][0].update(time_us=300_001)),
    ("track.capture_time", lambda run: run.subscribers["ber"][0].update(capture_time_us=2001)),
    ("track.space_clock", lambda run: run.subscribers["ber"][0].update(event="space_clock", error_us=2001)),
    ("track.limit", lambda run: run.tracks.append(make_record("limit", 0, track="nyc/voice", error="limit"))),
    ("reliable.order", lambda run: run.reliable_subscribers["ber"].pop(1)),
    ("reliable.order", lambda run: run.reliable_subscribers["ber"].pop(20)),
    ("reliable.order", lambda run: run.reliable_subscribers["ber"].insert(20, run.reliable_subscribers["ber"][20])),
    ("reliable.digest", lambda run: run.reliable_subscribers["ber"][20].update(digest=20)),
    ("reliable.late", lambda run: run.reliable_subscribers["ber"][1].update(time_us=300_001)),
    ("reliable.gap", lambda run: replace_reliable_message_by_gap(run, "lost")),
    ("reliable.gap", lambda run: replace_reliable_message_by_gap(run, "withheld")),
    ("reliable.stall", lambda run: run.reliable_subscribers["ber"].__delitem__(slice(200, None))),
    ("edge.blank", lambda run: run.viewers.update({plan.SPECTATORS[0]: run.viewers[VIEWER][:2]})),
    ("view.recovery", blank_spectator_after_edge_fault),
    ("integrity.late", lambda run: deliver_late_frame_to_spectator(run, 600_001)),
    ("load.camera", lambda run: run.frames.extend(run.frames[-20:])),
    ("load.camera", lambda run: run.frames.__delitem__(slice(-20, None))),
    ("load.viewer", lambda run: run.viewers[VIEWER].pop()),
    ("load.faults", lambda run: run.operations.pop()),
]


class AuditCheckerTest(unittest.TestCase):
    def test_passes_a_faultless_record(self) -> None:
        self.assertEqual(check_run(make_run(), PLAN).violations, [])

    def test_does_not_blame_a_stop_for_a_tick_that_the_cameras_missed(self) -> None:
        run = make_run()
        remove_frames(run, range(STOP_TICK, STOP_TICK + 1), ["nyc/0"])
        delivery_time_us = get_instant(run, STOP_TICK)["time_us"]
        insert_record(run, "status", delivery_time_us - 1, stream="nyc/0", state="late", cause=["frame_missing", "nyc"])
        insert_record(run, "status", delivery_time_us + 1, stream="nyc/0", state="granted")
        get_frame(run, f"tyo/0@{STOP_TICK}")["time_us"] += 30_001
        self.assertEqual(check_run(run, PLAN).violations, [])

    def test_applies_the_audience_deadline_to_a_spectator(self) -> None:
        run = make_run()
        deliver_late_frame_to_spectator(run, 600_000)
        self.assertEqual(list_failed_checks(run), set())

    def test_accepts_a_withheld_gap_of_an_off_air_period(self) -> None:
        run = make_run()
        add_off_air_period(run)
        replace_reliable_message_by_gap(run, "withheld")
        self.assertNotIn("reliable.gap", list_failed_checks(run))

    def test_accepts_verified_timing_in_the_basic_workload(self) -> None:
        self.assertEqual(list_failed_checks(make_run(), BASIC_PLAN), set())

    def test_requires_all_layers_only_on_ample_uplinks(self) -> None:
        run = make_run()
        for tick in range(TICK_COUNT):
            get_instant(run, tick)["frames"][0].pop()
        self.assertEqual(list_failed_checks(run), set())
        self.assertEqual(list_failed_checks(run, dataclasses.replace(PLAN, uplink_scale=3)), {"liveness.layers"})

    def test_site_scope_applies_the_window_to_each_site(self) -> None:
        for stream, delay_us, is_violation in (
            ("nyc/1", 33_001, True),
            ("tyo/0", 99_000, False),
            ("tyo/0", 99_700, True),
        ):
            with self.subTest(stream=stream, delay_us=delay_us):
                run = make_run()
                get_frame(run, f"{stream}@20")["time_us"] += delay_us
                rename_viewer(run, "ber/v2")
                self.assertEqual("sync.spread" in list_failed_checks(run), is_violation)

    def test_reports_each_planted_fault(self) -> None:
        faultless_run = make_run()
        for check, plant_fault in PLANTED_FAULTS:
            with self.subTest(check):
                run = copy.deepcopy(faultless_run)
                plant_fault(run)
                self.assertIn(check, list_failed_checks(run))
