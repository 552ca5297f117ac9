using System.Numerics;

namespace Viewcast;

/// <summary>See viewcast_rgbd_point_cloud. It is valid until the decoder's next call.</summary>
public readonly unsafe ref struct PointCloud
{
    private readonly viewcast_rgbd_point_cloud _cloud;
    private readonly NativeHandle.Lease _lease;

    internal PointCloud(viewcast_rgbd_point_cloud cloud, NativeHandle.Lease lease) => (_cloud, _lease) = (cloud, lease);

    public ReadOnlySpan<Vector3> Positions => _lease.GetSpan<Vector3>(_cloud.positions, _cloud.point_count);
    public ReadOnlySpan<byte> Colors => _lease.GetSpan<byte>(_cloud.colors, 3 * _cloud.point_count);
    public float PointSpacingMeters => _cloud.point_spacing_meters;
}

/// <summary>See viewcast_rgbd_decoded_image. It is valid until the decoder's next call.</summary>
public readonly unsafe ref struct DecodedImage
{
    private readonly viewcast_rgbd_decoded_image _result;
    private readonly NativeHandle.Lease _lease;

    internal DecodedImage(viewcast_rgbd_decoded_image result, NativeHandle.Lease lease)
    {
        (_result, _lease) = (result, lease);
        Camera = *(RgbdCamera*)&result.camera;
    }

    public RgbdCamera Camera { get; }
    public int ColorScale => (int)_result.color_scale;
    public RgbdImage Image => new()
    {
        Width = (int)_result.image.width,
        Height = (int)_result.image.height,
        Depths = _lease.GetSpan<ushort>(_result.image.depths, PixelCount),
        Colors = _lease.GetSpan<byte>(_result.image.colors, 4 * PixelCount * _result.color_scale * _result.color_scale),
        ColorFormat = RgbdColorFormat.Rgba,
        DepthUnitMeters = _result.image.depth_unit_meters,
    };

    private nuint PixelCount => _result.image.width * _result.image.height;
}

/// <summary>Decodes the layered depth-plus-colour payload; see rgbd.h. One thread at a time may use it.</summary>
public sealed unsafe class RgbdDecoder : IDisposable
{
    private readonly NativeHandle _handle;

    public RgbdDecoder()
    {
        CheckRgbdResult(viewcast_rgbd_decoder_create(out IntPtr pointer));
        _handle = new NativeHandle(pointer, viewcast_rgbd_decoder_destroy);
    }

    /// <summary>Places the studio of the frames that are decoded next. Pass their site's stage in the layout.</summary>
    public void SetStage(Vector3 position, float yawRadians) =>
        CheckRgbdResult(viewcast_rgbd_decoder_set_stage(_handle, (float*)&position, yawRadians));

    /// <summary>Sets the stage of the site of <paramref name="stream"/>. Call it before decoding each frame.</summary>
    public void FollowLayout(Viewer viewer, string stream)
    {
        (Vector3 position, float yawRadians) = viewer.GetStage(stream);
        SetStage(position, yawRadians);
    }

    public PointCloud DecodeFrame(Frame frame) =>
        DecodeLayers(GetLayer(frame, 0), GetLayer(frame, 1), GetLayer(frame, 2), GetLayer(frame, 3));

    /// <summary>Images keep the colours' full resolution, whereas a point cloud has one colour for each depth.</summary>
    public DecodedImage DecodeImage(Frame frame) =>
        DecodeImage(GetLayer(frame, 0), GetLayer(frame, 1), GetLayer(frame, 2), GetLayer(frame, 3));

    /// <summary>Decodes the layers that precede the first empty one.</summary>
    public PointCloud DecodeLayers(
        ReadOnlySpan<byte> layer0, ReadOnlySpan<byte> layer1 = default, ReadOnlySpan<byte> layer2 = default,
        ReadOnlySpan<byte> layer3 = default)
    {
        NativeHandle.Lease lease = _handle.RenewLease();
        viewcast_rgbd_point_cloud cloud;
        DecodeToCloudOrImage(layer0, layer1, layer2, layer3, &cloud, null);
        return new PointCloud(cloud, lease);
    }

    public DecodedImage DecodeImage(
        ReadOnlySpan<byte> layer0, ReadOnlySpan<byte> layer1 = default, ReadOnlySpan<byte> layer2 = default,
        ReadOnlySpan<byte> layer3 = default)
    {
        NativeHandle.Lease lease = _handle.RenewLease();
        viewcast_rgbd_decoded_image image;
        DecodeToCloudOrImage(layer0, layer1, layer2, layer3, null, &image);
        return new DecodedImage(image, lease);
    }

    public void Dispose() => _handle.Dispose();

    private static ReadOnlySpan<byte> GetLayer(Frame frame, int index) =>
        index < frame.LayerCount ? frame.GetPayload(index) : default;

    private void DecodeToCloudOrImage(
        ReadOnlySpan<byte> layer0, ReadOnlySpan<byte> layer1, ReadOnlySpan<byte> layer2, ReadOnlySpan<byte> layer3,
        viewcast_rgbd_point_cloud* cloud, viewcast_rgbd_decoded_image* image)
    {
        fixed (byte* bytes0 = layer0, bytes1 = layer1, bytes2 = layer2, bytes3 = layer3)
        {
            var layers = new viewcast_rgbd_layers
            {
                payloads = bytes0,
                payloads_1 = bytes1,
                payloads_2 = bytes2,
                payloads_3 = bytes3,
                payload_sizes = (nuint)layer0.Length,
                payload_sizes_1 = (nuint)layer1.Length,
                payload_sizes_2 = (nuint)layer2.Length,
                payload_sizes_3 = (nuint)layer3.Length,
                layer_count = layer1.IsEmpty ? 1u : layer2.IsEmpty ? 2u : layer3.IsEmpty ? 3u : 4u,
            };
            CheckRgbdResult(cloud != null
                ? viewcast_rgbd_decode_layers(_handle, &layers, cloud)
                : viewcast_rgbd_decode_image(_handle, &layers, image));
        }
    }
}
