namespace Viewcast;

/// <summary>See viewcast_event.</summary>
public readonly unsafe ref struct ViewerEvent
{
    private readonly viewcast_event _event;
    private readonly NativeHandle.Lease _lease;

    internal ViewerEvent(viewcast_event nativeEvent, NativeHandle.Lease lease) => (_event, _lease) = (nativeEvent, lease);

    public ViewerEventType Type => _event.type;
    public ulong ViewId => _event.view_id;
    public int RankingLength => (int)_event.ranking_length;
    public string? Stream => InternText(_lease.CheckPointer(_event.stream));
    public bool IsGranted => _event.is_granted != 0;
    public RefusalReason Reason => _event.reason;
    public int FrameCount => (int)_event.frame_count;
    public RefusalDetail? Detail => _lease.CheckPointer(_event.detail) == null ? null : new RefusalDetail(_event.detail);
    internal RefusalCause Cause => _lease.CheckPointer(_event.detail) == null ? RefusalCause.None : _event.detail->cause;
    public long WorstCaseSpreadUs => _event.worst_case_spread_us;
    public bool IsDeadlineVerified => _event.is_deadline_verified != 0;
    public bool IsWindowVerified => _event.is_window_verified != 0;

    public string GetRankedStream(int index) =>
        InternText((void*)_lease.GetSpan<IntPtr>(_event.ranking, _event.ranking_length)[index])!;

    public Frame GetFrame(int index) =>
        new(_lease.GetSpan<viewcast_frame>(_event.frames, _event.frame_count)[index], _lease);
}

/// <summary>See viewcast_frame.</summary>
public readonly unsafe ref struct Frame
{
    private readonly viewcast_frame _frame;
    private readonly NativeHandle.Lease _lease;

    internal Frame(viewcast_frame frame, NativeHandle.Lease lease) => (_frame, _lease) = (frame, lease);

    public string Stream => InternText(_lease.CheckPointer(_frame.stream))!;
    public ulong Epoch => _frame.epoch;
    public ulong Sequence => _frame.sequence;
    public long CaptureTimeUs => _frame.capture_time_us;
    public long SourceCaptureTimeUs => _frame.source_capture_time_us;
    public int LayerCount => 1 + (int)_frame.upper_layer_count;
    public int PublishedLayerCount => (int)_frame.published_layer_count;

    /// <summary>Why the next published layer is missing. Unlike MissingLayer, it does not allocate.</summary>
    public RefusalCause MissingLayerCause =>
        _lease.CheckPointer(_frame.missing_layer) == null ? RefusalCause.None : _frame.missing_layer->cause;

    public RefusalDetail? MissingLayer =>
        MissingLayerCause == RefusalCause.None ? null : new RefusalDetail(_frame.missing_layer);

    /// <summary>The library's memory, which must not be read after the viewer's next poll.</summary>
    public ReadOnlySpan<byte> GetPayload(int layerIndex = 0)
    {
        viewcast_layer layer = GetLayer(layerIndex);
        return _lease.GetSpan<byte>(layer.payload, layer.payload_size);
    }

    public bool IsKeyframe(int layerIndex = 0) => GetLayer(layerIndex).is_keyframe != 0;

    private viewcast_layer GetLayer(int index) => index == 0
        ? new() { payload = _frame.payload, payload_size = _frame.payload_size, is_keyframe = _frame.is_keyframe }
        : _lease.GetSpan<viewcast_layer>(_frame.upper_layers, _frame.upper_layer_count)[index - 1];
}

/// <summary>A copy of a viewcast_refusal_detail.</summary>
public sealed class RefusalDetail
{
    internal unsafe RefusalDetail(viewcast_refusal_detail* detail)
    {
        Cause = detail->cause;
        Site = InternText(detail->site)!;
        PeerSite = InternText(detail->peer_site)!;
        DelayUs = detail->delay_us;
        Message = DecodeText(detail->message)!;
        DelayLimitUs = detail->delay_limit_us;
        CapacityBitsPerSecond = (long)detail->capacity_bits_per_second;
        LossPercent = (int)detail->loss_percent;
    }

    public RefusalCause Cause { get; }
    public string Site { get; }
    public string PeerSite { get; }
    public long DelayUs { get; }
    public string Message { get; }
    public long DelayLimitUs { get; }
    public long CapacityBitsPerSecond { get; }
    public int LossPercent { get; }
}
