using System.Numerics;

namespace Viewcast;

/// <summary>Has the memory layout of viewcast_camera_layout.</summary>
public struct CameraLayout
{
    public ushort CameraIndex;
    public SpacePose Pose;
    public float HorizontalFovRadians;
    public float VerticalFovRadians;
}

/// <summary>See viewcast_site_layout.</summary>
public sealed unsafe class SiteLayout
{
    public string SiteName { get; set; } = "";
    public Vector3 Stage { get; set; }
    public float StageYawRadians { get; set; }
    public CameraLayout[] Cameras { get; set; } = Array.Empty<CameraLayout>();
    public Vector3[] DancerPositions { get; set; } = Array.Empty<Vector3>();

    internal static SiteLayout FromNative(viewcast_site_layout* site) => new()
    {
        SiteName = InternText(site->site_name)!,
        Stage = *(Vector3*)site->stage,
        StageYawRadians = site->stage_yaw_radians,
        Cameras = new ReadOnlySpan<CameraLayout>(site->cameras, (int)site->camera_count).ToArray(),
        DancerPositions = new ReadOnlySpan<Vector3>(site->dancer_positions, (int)site->dancer_count).ToArray(),
    };

    internal viewcast_site_layout ToNative(NativeArena arena)
    {
        var site = new viewcast_site_layout
        {
            site_name = arena.EncodeText(SiteName),
            cameras = (viewcast_camera_layout*)arena.PinArray(Cameras),
            camera_count = (nuint)Cameras.Length,
            dancer_positions = (float*)arena.PinArray(DancerPositions),
            dancer_count = (nuint)DancerPositions.Length,
            stage_yaw_radians = StageYawRadians,
        };
        *(Vector3*)site.stage = Stage;
        return site;
    }
}
