using System.Numerics;

namespace Viewcast;

/// <summary>In metres, right-handed, with +Y up. A pose looks along its -Z axis.</summary>
public readonly struct SpacePose
{
    public SpacePose(Vector3 position, Quaternion orientation) => (Position, Orientation) = (position, orientation);

    // In the order of viewcast_pose.
    public Quaternion Orientation { get; }
    public Vector3 Position { get; }
}

/// <summary>Converts between the shared space and Unity's, which is left-handed and in which a pose looks along +Z.
/// The conversion negates Z, so each method is its own inverse.</summary>
public static class LeftHanded
{
    public static Vector3 ConvertPosition(Vector3 position) => new(position.X, position.Y, -position.Z);

    public static SpacePose ConvertPose(Vector3 position, Quaternion orientation) =>
        new(ConvertPosition(position), new Quaternion(-orientation.X, -orientation.Y, orientation.Z, orientation.W));
}

/// <summary>The cone around a rectangular display, as <see cref="Viewer.SetPose"/> expects it.</summary>
public readonly struct ViewCone
{
    public ViewCone(float verticalFovDegrees, int widthPixels, int heightPixels)
    {
        float height = Math.Max(heightPixels, 1);
        float diagonal = new Vector2(widthPixels, height).Length();
        FovRadians = 2 * MathF.Atan(MathF.Tan(verticalFovDegrees * MathF.PI / 360) * diagonal / height);
        ResolutionPixels = (int)diagonal;
        AspectRatio = Math.Clamp(widthPixels / height, 0.01, 100);
    }

    public float FovRadians { get; }
    public int ResolutionPixels { get; }
    public double AspectRatio { get; }
}
