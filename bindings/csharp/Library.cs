global using static Viewcast.Native;
global using static Viewcast.StringCache;
global using static Viewcast.ViewcastException;

namespace Viewcast;

/// <summary>The native library's limits and names.</summary>
public static unsafe class Library
{
    public const int MaxRankingLength = 64;
    public const int MaxPayloadSize = (8 << 20) - 64;
    public const int MaxLayerCount = 4;
    public const int MaxTrackMessageSize = 8192;
    public const int RgbdMaxDancerCount = 64;

    public static string Version => DecodeText(viewcast_get_version())!;

    public static string GetName(this RefusalReason reason) => DecodeText(viewcast_get_reason_name(reason))!;
    public static string GetName(this RefusalCause cause) => DecodeText(viewcast_get_cause_name(cause))!;
    public static string GetName(this TrackGap gap) => DecodeText(viewcast_get_track_gap_name(gap))!;
    public static string GetName(this TrackState state) => DecodeText(viewcast_get_track_state_name(state))!;

    /// <summary>Rounds up, and keeps a negative timeout negative.</summary>
    internal static long ToMicroseconds(this TimeSpan timeout) =>
        timeout.Ticks < 0 ? -1 : (long)Math.Ceiling(timeout.Ticks / 10.0);
}
