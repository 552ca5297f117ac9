using System.Numerics;

namespace Viewcast;

/// <summary>Removes everything but the dancers from one camera's depth images; see rgbd.h.</summary>
public sealed unsafe class RgbdExtractor : IDisposable
{
    private readonly NativeHandle _handle;

    /// <summary>An extractor without a capture volume.</summary>
    public RgbdExtractor() : this(default, default) { }

    /// <summary>The capture volume is a box in the coordinates of the camera's pose. Its bottom is the floor.</summary>
    public RgbdExtractor(Vector3 volumeMinMeters, Vector3 volumeMaxMeters)
    {
        var options = new viewcast_rgbd_extractor_options
        {
            volume_min_meters = volumeMinMeters,
            volume_max_meters = volumeMaxMeters,
        };
        CheckRgbdResult(viewcast_rgbd_extractor_create(&options, out IntPtr pointer));
        _handle = new NativeHandle(pointer, viewcast_rgbd_extractor_destroy);
    }

    /// <summary>Adds an image of the empty room; about 30 show the sensor's noise.</summary>
    public void LearnBackground(RgbdImage image)
    {
        RgbdEncoder.CheckDepths(image);
        fixed (ushort* depths = image.Depths)
        {
            viewcast_rgbd_image nativeImage = image.ToNative(depths, null);
            CheckRgbdResult(viewcast_rgbd_learn_background(_handle, &nativeImage));
        }
    }

    /// <summary>Writes the depths, with 0 in the background, to foregroundDepths. Returns the image with those.</summary>
    public RgbdImage ExtractForeground(RgbdCamera camera, RgbdImage image, Span<ushort> foregroundDepths)
    {
        RgbdEncoder.CheckDepths(image);
        int pixelCount = image.Width * image.Height;
        if (foregroundDepths.Length < pixelCount)
            throw new ArgumentException($"foregroundDepths has {foregroundDepths.Length} items; expected {pixelCount}");
        viewcast_rgbd_image foreground;
        fixed (ushort* depths = image.Depths)
        {
            viewcast_rgbd_image nativeImage = image.ToNative(depths, null);
            CheckRgbdResult(
                viewcast_rgbd_extract_foreground(_handle, (viewcast_rgbd_camera*)&camera, &nativeImage, &foreground));
        }
        new ReadOnlySpan<ushort>(foreground.depths, pixelCount).CopyTo(foregroundDepths);
        GC.KeepAlive(_handle);
        image.Depths = foregroundDepths.Slice(0, pixelCount);
        image.DepthStride = 0;
        return image;
    }

    public void Dispose() => _handle.Dispose();
}
