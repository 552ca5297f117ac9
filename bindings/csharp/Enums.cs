// A later native library may return values that these do not name.
namespace Viewcast;

/// <summary>See viewcast_sync_scope.</summary>
public enum SyncScope
{
    Default = 0,
    Site = 1,
    Space = 2,
    Independent = 3,
}

/// <summary>See viewcast_event_type.</summary>
public enum ViewerEventType
{
    ViewSent = 1,
    ViewAcked = 2,
    ViewRefused = 3,
    StreamStatus = 4,
    Instant = 5,
}

/// <summary>See viewcast_reason.</summary>
public enum RefusalReason
{
    None = 0,
    Bandwidth = 1,
    Unreachable = 2,
    Offline = 3,
    Unsynchronized = 4,
    Keyframe = 5,
    Timeout = 6,
}

/// <summary>See viewcast_cause.</summary>
public enum RefusalCause
{
    None = 0,
    UplinkFull = 1,
    LinkFull = 2,
    DownlinkFull = 3,
    LastHopFull = 4,
    SiteDown = 5,
    PathTooLong = 6,
    SlowCamera = 7,
    PathLossy = 8,
    ClockError = 9,
    CameraOffline = 10,
    PhaseGap = 11,
    OffAir = 12,
    NoFrames = 13,
    LateFrames = 14,
    KeyframeWait = 15,
    LayerLimit = 16,
    NotPermitted = 17,
    BetweenCaptures = 18,
    FrameMissing = 19,
    MissedInstants = 20,
    CameraStalled = 21,
    OutsideShareFull = 22,
    CpuFull = 23,
}

/// <summary>See viewcast_track_state.</summary>
public enum TrackState
{
    Available = 0,
    Bandwidth = 1,
    Unreachable = 2,
    OffAir = 3,
    Lossy = 4,
}

public enum TrackGap
{
    None = 0,
    Lost = 1,
    Withheld = 2,
}

/// <summary>See viewcast_rgbd_color_format.</summary>
public enum RgbdColorFormat
{
    Rgb = 0,
    Bgr = 1,
    Rgba = 2,
    Bgra = 3,
}
