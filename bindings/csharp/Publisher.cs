namespace Viewcast;

/// <summary>See viewcast_publisher_options.</summary>
public sealed class PublisherOptions
{
    public double FramesPerSecond { get; set; }
    public double SensorFramesPerSecond { get; set; }
    public double MaxTickSlewPpm { get; set; }
    public double[] LayerUtilities { get; set; } = Array.Empty<double>();
}

public readonly struct OutgoingLayer
{
    public OutgoingLayer(ReadOnlyMemory<byte> payload, bool isKeyframe = true) =>
        (Payload, IsKeyframe) = (payload, isKeyframe);

    public ReadOnlyMemory<byte> Payload { get; }
    public bool IsKeyframe { get; }
}

/// <summary>Publishes one camera. viewcast.h documents each call. Only the constructor allocates.</summary>
public sealed unsafe class Publisher : IDisposable
{
    private readonly NativeHandle _handle;

    public Publisher(ConnectionOptions connection, PublisherOptions? options = null)
    {
        options ??= new PublisherOptions();
        using var arena = new NativeArena();
        var nativeOptions = new viewcast_publisher_options
        {
            connection = connection.ToNative(arena),
            frames_per_second = options.FramesPerSecond,
            sensor_frames_per_second = options.SensorFramesPerSecond,
            max_tick_slew_ppm = options.MaxTickSlewPpm,
            layer_utilities = arena.PinArray(options.LayerUtilities),
            layer_count = (nuint)options.LayerUtilities.Length,
        };
        viewcast_struct_sizes sizes = GetStructSizes();
        CheckResult(viewcast_publisher_create_with_sizes(&nativeOptions, &sizes, out IntPtr pointer));
        _handle = new NativeHandle(pointer, viewcast_publisher_destroy);
    }

    public long TimeUs => viewcast_publisher_get_time_us(_handle);
    public string? ConnectionError => InternText(viewcast_publisher_get_connection_error(_handle));

    public PublisherStatus GetStatus()
    {
        viewcast_publisher_status status;
        CheckResult(viewcast_publisher_get_status(_handle, &status));
        return new PublisherStatus(status);
    }

    public long TakeTickUs() => viewcast_publisher_take_tick_us(_handle);
    public void WaitUntil(long timeUs) => viewcast_publisher_wait_until(_handle, timeUs);
    public bool TakeKeyframeRequest() => viewcast_publisher_take_keyframe_request(_handle) != 0;

    public bool TakeKeyframeRequest(int layerIndex) =>
        viewcast_publisher_take_layer_keyframe_request(_handle, (nuint)layerIndex) != 0;

    public LayerAdvice GetLayerAdvice(int layerIndex)
    {
        viewcast_layer_advice advice;
        CheckResult(viewcast_publisher_get_layer_advice(_handle, (nuint)layerIndex, &advice));
        return new LayerAdvice(advice);
    }

    public void SetLookahead(long lookaheadUs) => CheckResult(viewcast_publisher_set_lookahead(_handle, lookaheadUs));

    public bool SelectExposure(long captureTimeUs)
    {
        byte isSelected;
        CheckResult(viewcast_publisher_select_exposure(_handle, captureTimeUs, &isSelected));
        return isSelected != 0;
    }

    public void PublishFrame(ReadOnlySpan<byte> payload, long captureTimeUs, long tickTimeUs = 0, bool isKeyframe = true,
        long captureTimeErrorUs = 0)
    {
        fixed (byte* bytes = payload)
        {
            viewcast_layer layer = MakeLayer(bytes, payload.Length, isKeyframe);
            PublishLayers(&layer, 1, captureTimeUs, tickTimeUs, captureTimeErrorUs);
        }
    }

    public void PublishLayers(ReadOnlySpan<OutgoingLayer> layers, long captureTimeUs, long tickTimeUs = 0,
        long captureTimeErrorUs = 0)
    {
        if (layers.Length is < 1 or > Library.MaxLayerCount)
            throw new ArgumentException($"layers.Length = {layers.Length} is not in [1, {Library.MaxLayerCount}]");
        viewcast_layer* list = stackalloc viewcast_layer[Library.MaxLayerCount];
        PinAndPublish(layers, 0);

        // A fixed statement pins for one scope, so each layer takes one level of recursion.
        void PinAndPublish(ReadOnlySpan<OutgoingLayer> source, int index)
        {
            fixed (byte* bytes = source[index].Payload.Span)
            {
                list[index] = MakeLayer(bytes, source[index].Payload.Length, source[index].IsKeyframe);
                if (index + 1 < source.Length) PinAndPublish(source, index + 1);
                else PublishLayers(list, source.Length, captureTimeUs, tickTimeUs, captureTimeErrorUs);
            }
        }
    }

    public void PublishLayers(RgbdLayers layers, long captureTimeUs, long tickTimeUs = 0,
        long captureTimeErrorUs = 0)
    {
        viewcast_layer* list = stackalloc viewcast_layer[Library.MaxLayerCount];
        for (int index = 0; index < layers.LayerCount; ++index)
        {
            ReadOnlySpan<byte> payload = layers.GetPayload(index); // Native memory, which does not move.
            fixed (byte* bytes = payload) list[index] = MakeLayer(bytes, payload.Length, isKeyframe: true);
        }
        PublishLayers(list, layers.LayerCount, captureTimeUs, tickTimeUs, captureTimeErrorUs);
    }

    public void Dispose() => _handle.Dispose();

    private static viewcast_layer MakeLayer(byte* payload, int size, bool isKeyframe) =>
        new() { payload = payload, payload_size = (nuint)size, is_keyframe = Convert.ToByte(isKeyframe) };

    private void PublishLayers(viewcast_layer* layers, int layerCount, long captureTimeUs, long tickTimeUs,
        long captureTimeErrorUs)
    {
        var frame = new viewcast_outgoing_frame
        {
            payload = layers->payload,
            payload_size = layers->payload_size,
            capture_time_us = captureTimeUs,
            tick_time_us = tickTimeUs,
            is_keyframe = layers->is_keyframe,
            upper_layers = layers + 1,
            upper_layer_count = (nuint)(layerCount - 1),
            capture_time_error_us = captureTimeErrorUs,
        };
        CheckResult(viewcast_publisher_publish_frame(_handle, &frame));
    }
}
