namespace Viewcast;

/// <summary>See viewcast_publisher_status.</summary>
public readonly struct PublisherStatus
{
    private readonly viewcast_publisher_status _status;

    internal PublisherStatus(viewcast_publisher_status status) => _status = status;

    public bool IsConnected => _status.is_connected != 0;
    public double FramesPerSecond => _status.frames_per_second;
    public ulong PublishedFrameCount => _status.published_frame_count;
    public ulong SkippedExposureCount => _status.skipped_exposure_count;
    public double SensorFramesPerSecond => _status.sensor_frames_per_second;
    public long PublishDelayUs => _status.publish_delay_us;
    public bool HasGrid => _status.has_grid != 0;
    public bool IsReplaced => _status.is_replaced != 0;
    public int RequestedLayerCount => (int)_status.requested_layer_count;
    public bool IsOffAir => _status.is_off_air != 0;
}

/// <summary>See viewcast_layer_advice.</summary>
public readonly struct LayerAdvice
{
    private readonly viewcast_layer_advice _advice;

    internal LayerAdvice(viewcast_layer_advice advice) => _advice = advice;

    public bool IsRequested => _advice.is_requested != 0;
    public long TargetBitsPerSecond => (long)_advice.target_bits_per_second;
    public long MaxFrameSize => (long)_advice.max_frame_size;
    public long MaxKeyframeSize => (long)_advice.max_keyframe_size;
}

/// <summary>See viewcast_viewer_status.</summary>
public readonly struct ViewerStatus
{
    private readonly viewcast_viewer_status _status;

    internal ViewerStatus(viewcast_viewer_status status) => _status = status;

    public bool IsConnected => _status.is_connected != 0;
    public ulong InstantCount => _status.instant_count;
    public ulong DeliveredFrameCount => _status.delivered_frame_count;
    public ulong LateFrameCount => _status.late_frame_count;
    public ulong ExpiredFrameCount => _status.expired_frame_count;
    public ulong OvertakenFrameCount => _status.overtaken_frame_count;
    public ulong UnrankedFrameCount => _status.unranked_frame_count;
    public ulong RankOrderFrameCount => _status.rank_order_frame_count;
    public ulong UnsynchronizedFrameCount => _status.unsynchronized_frame_count;
    public ulong UndecodableFrameCount => _status.undecodable_frame_count;
    public ulong MalformedFrameCount => _status.malformed_frame_count;
}
