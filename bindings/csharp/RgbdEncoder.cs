using System.Numerics;

namespace Viewcast;

/// <summary>Has the memory layout of viewcast_rgbd_camera.</summary>
public struct RgbdCamera
{
    public SpacePose Pose;
    public Vector2 FocalLengthPixels;
    public Vector2 PrincipalPointPixels;
    public float K1, K2, P1, P2, K3, K4, K5, K6;
}

/// <summary>See viewcast_rgbd_image.</summary>
public ref struct RgbdImage
{
    public int Width;
    public int Height;
    public ReadOnlySpan<ushort> Depths;
    public ReadOnlySpan<byte> Colors;
    public RgbdColorFormat ColorFormat;
    public float DepthUnitMeters;
    public int DepthStride;
    public int ColorStride;

    internal readonly unsafe viewcast_rgbd_image ToNative(ushort* depths, byte* colors) => new()
    {
        width = (uint)Width,
        height = (uint)Height,
        depths = depths,
        colors = colors,
        color_format = (uint)ColorFormat,
        depth_unit_meters = DepthUnitMeters,
        depth_stride = (nuint)DepthStride,
        color_stride = (nuint)ColorStride,
    };
}

/// <summary>An encoded image, valid until the encoder's next call.</summary>
public readonly unsafe ref struct RgbdLayers
{
    private readonly viewcast_rgbd_layers _layers;
    private readonly NativeHandle.Lease _lease;

    internal RgbdLayers(viewcast_rgbd_layers layers, NativeHandle.Lease lease) => (_layers, _lease) = (layers, lease);

    public int LayerCount => (int)_layers.layer_count;

    public ReadOnlySpan<byte> GetPayload(int layerIndex)
    {
        if ((uint)layerIndex >= LayerCount) throw new ArgumentOutOfRangeException(nameof(layerIndex));
        viewcast_rgbd_layers layers = _layers;
        return _lease.GetSpan<byte>((&layers.payloads)[layerIndex], (&layers.payload_sizes)[layerIndex]);
    }
}

/// <summary>Encodes the layered depth-plus-colour payload; see rgbd.h. One thread at a time may use it.</summary>
public sealed unsafe class RgbdEncoder : IDisposable
{
    private readonly NativeHandle _handle;

    /// <summary>0 selects a parameter's default.</summary>
    public RgbdEncoder(uint layerCount = 0, uint colorQuality = 0, float depthStepMeters = 0, float maxDepthMeters = 0)
    {
        var options = new viewcast_rgbd_encoder_options
        {
            layer_count = layerCount,
            color_quality = colorQuality,
            depth_step_meters = depthStepMeters,
            max_depth_meters = maxDepthMeters,
        };
        CheckRgbdResult(viewcast_rgbd_encoder_create(&options, out IntPtr pointer));
        _handle = new NativeHandle(pointer, viewcast_rgbd_encoder_destroy);
    }

    public float DepthErrorMeters => viewcast_rgbd_encoder_get_depth_error_meters(_handle);

    /// <summary>The LayerUtilities for the publisher.</summary>
    public double[] GetLayerUtilities()
    {
        double* utilities = stackalloc double[Library.MaxLayerCount];
        return new Span<double>(utilities, (int)viewcast_rgbd_encoder_get_layer_utilities(_handle, utilities)).ToArray();
    }

    public void SetTargetSizes(ReadOnlySpan<nuint> targetSizes)
    {
        fixed (nuint* sizes = targetSizes)
            CheckRgbdResult(viewcast_rgbd_encoder_set_target_sizes(_handle, sizes, (nuint)targetSizes.Length));
    }

    public void FollowAdvice(Publisher publisher)
    {
        PublisherStatus status = publisher.GetStatus();
        Span<nuint> sizes = stackalloc nuint[Math.Max(1, status.RequestedLayerCount)];
        for (int index = 0; index < sizes.Length; ++index)
        {
            LayerAdvice advice = publisher.GetLayerAdvice(index);
            var meanSize = (long)(advice.TargetBitsPerSecond / 8.0 / status.FramesPerSecond);
            bool isCapped = advice.MaxKeyframeSize != 0 && (meanSize == 0 || meanSize > advice.MaxKeyframeSize);
            sizes[index] = (nuint)(isCapped ? advice.MaxKeyframeSize : meanSize);
        }
        SetTargetSizes(sizes);
    }

    /// <summary>The camera's pose is relative to the centre of its stage floor. The colours have
    /// <paramref name="colorScale"/> (1, 2 or 4) times the depths' width and height.</summary>
    public RgbdLayers EncodeStudioImage(RgbdCamera camera, RgbdImage image, int colorScale = 1) =>
        EncodeLayers(camera, image, colorScale, isStudioRelative: true);

    /// <summary>The camera's pose is in the shared space, so its points do not move with the stage.</summary>
    public RgbdLayers EncodeImage(RgbdCamera camera, RgbdImage image) =>
        EncodeLayers(camera, image, colorScale: 1, isStudioRelative: false);

    private RgbdLayers EncodeLayers(RgbdCamera camera, RgbdImage image, int colorScale, bool isStudioRelative)
    {
        if (colorScale is not (1 or 2 or 4)) throw new ArgumentException($"colorScale = {colorScale}; expected 1, 2 or 4");
        int colorSize = image.ColorFormat is RgbdColorFormat.Rgb or RgbdColorFormat.Bgr ? 3 : 4;
        CheckDepths(image);
        CheckPlane(image, nameof(image.Colors), image.Colors.Length, colorSize, image.ColorStride, colorScale);
        NativeHandle.Lease lease = _handle.RenewLease();
        viewcast_rgbd_layers layers;
        fixed (ushort* depths = image.Depths)
        fixed (byte* colors = image.Colors)
        {
            viewcast_rgbd_image nativeImage = image.ToNative(depths, colors);
            var nativeCamera = (viewcast_rgbd_camera*)&camera;
            CheckRgbdResult(isStudioRelative
                ? viewcast_rgbd_encode_studio_image(_handle, nativeCamera, &nativeImage, (uint)colorScale, &layers)
                : viewcast_rgbd_encode_image(_handle, nativeCamera, &nativeImage, &layers));
        }
        return new RgbdLayers(layers, lease);
    }

    public void Dispose() => _handle.Dispose();

    internal static void CheckDepths(RgbdImage image) =>
        CheckPlane(image, nameof(image.Depths), 2L * image.Depths.Length, sizeof(ushort), image.DepthStride);

    // The C API receives no buffer sizes, so it cannot check them.
    private static void CheckPlane(RgbdImage image, string name, long size, long pixelSize, long stride, long scale = 1)
    {
        if (image.Width < 1 || image.Height < 1 || stride < 0)
            throw new ArgumentException($"Width = {image.Width}, Height = {image.Height} or stride = {stride} is invalid");
        long rowSize = image.Width * scale * pixelSize;
        long requiredSize = checked((image.Height * scale - 1) * Math.Max(stride, rowSize) + rowSize);
        if (size < requiredSize) throw new ArgumentException($"{name} has {size} bytes; expected {requiredSize}");
    }
}
