namespace Viewcast;

/// <summary>Publishes one audio or data track, or subscribes to tracks. tracks.h documents each call. One thread at a
/// time may poll. Publishing, polling and waiting do not allocate.</summary>
public sealed unsafe class TrackClient : IDisposable
{
    private readonly NativeHandle _handle;
    private int _disposeFlag;

    public TrackClient(
        ConnectionOptions connection, string? format = null, uint bitsPerSecond = 0, uint messagesPerSecond = 0)
    {
        using var arena = new NativeArena();
        var options = new viewcast_track_client_options
        {
            connection = connection.ToNative(arena),
            format = arena.EncodeText(format),
            bits_per_second = bitsPerSecond,
            messages_per_second = messagesPerSecond,
        };
        var size = (nuint)sizeof(viewcast_track_client_options);
        CheckResult(viewcast_track_client_create_with_size(&options, size, out IntPtr pointer));
        _handle = new NativeHandle(pointer, viewcast_track_client_destroy);
    }

    public long TimeUs => viewcast_track_client_get_time_us(_handle);
    public int FileDescriptor => viewcast_track_client_get_file_descriptor(_handle);
    public string? ConnectionError => InternText(viewcast_track_client_get_connection_error(_handle));

    public bool TryGetSpaceClock(out long offsetUs, out long errorUs)
    {
        (offsetUs, errorUs) = (0, 0);
        fixed (long* offset = &offsetUs, error = &errorUs)
            return CheckResult(viewcast_track_client_get_space_clock(_handle, offset, error));
    }

    public void PublishMessage(ReadOnlySpan<byte> payload, long captureTimeUs)
    {
        fixed (byte* bytes = payload)
            CheckResult(viewcast_track_client_publish_message(_handle, bytes, (nuint)payload.Length, captureTimeUs));
    }

    public void PublishMessage(ReadOnlySpan<byte> payload, long captureTimeUs, long captureTimeErrorUs)
    {
        fixed (byte* bytes = payload)
            CheckResult(viewcast_track_client_publish_message_with_error(
                _handle, bytes, (nuint)payload.Length, captureTimeUs, captureTimeErrorUs));
    }

    public void SetSubscriptions(params string[] tracks)
    {
        using var arena = new NativeArena();
        CheckResult(viewcast_track_client_set_subscriptions(_handle, arena.EncodeTexts(tracks), (nuint)tracks.Length));
    }

    public void SetReliableSubscriptions(params string[] tracks)
    {
        using var arena = new NativeArena();
        CheckResult(
            viewcast_track_client_set_reliable_subscriptions(_handle, arena.EncodeTexts(tracks), (nuint)tracks.Length));
    }

    /// <summary>Null until a gateway has listed the tracks.</summary>
    public TrackInfo[]? ListTracks() => _handle.CopyResult(() =>
    {
        viewcast_track_info** tracks;
        nuint trackCount;
        if (!CheckResult(viewcast_track_client_list_tracks(_handle, &tracks, &trackCount))) return null;
        var list = new TrackInfo[trackCount];
        for (int index = 0; index < list.Length; ++index) list[index] = new TrackInfo(tracks[index]);
        return list;
    });

    /// <summary>Null until a gateway has listed the tracks.</summary>
    public string[]? ListUnreachableSites() => _handle.CopyResult(() =>
    {
        byte** names;
        nuint siteCount;
        if (!CheckResult(viewcast_track_client_list_unreachable_sites(_handle, &names, &siteCount))) return null;
        var list = new string[siteCount];
        for (int index = 0; index < list.Length; ++index) list[index] = DecodeText(names[index])!;
        return list;
    });

    /// <summary>The message and its payload are valid until the next call of this method or Dispose.</summary>
    public bool TryPoll(out TrackMessage message)
    {
        NativeHandle.Lease lease = _handle.RenewLease();
        viewcast_track_message* nativeMessage;
        bool hasMessage = CheckResult(viewcast_track_client_poll(_handle, &nativeMessage));
        message = hasMessage ? new TrackMessage(*nativeMessage, lease) : default;
        return hasMessage;
    }

    public bool Wait(TimeSpan timeout) => CheckResult(viewcast_track_client_wait(_handle, timeout.ToMicroseconds()));

    public void FlushMessages() => CheckResult(viewcast_track_client_flush(_handle));

    /// <summary>Calls <see cref="FlushMessages"/>, and frees the client even if that throws.</summary>
    public void Dispose()
    {
        if (System.Threading.Interlocked.Exchange(ref _disposeFlag, 1) != 0) return;
        using (_handle) FlushMessages();
    }
}

/// <summary>A copy of a viewcast_track_info.</summary>
public sealed class TrackInfo
{
    internal unsafe TrackInfo(viewcast_track_info* info)
    {
        (Track, Format) = (InternText(info->track)!, InternText(info->format)!);
        (BitsPerSecond, MessagesPerSecond) = (info->bits_per_second, info->messages_per_second);
        (State, RouteDelayUs) = (info->state, info->route_delay_us);
        (PendingMessageCount, CompleteTimeUs) = (info->pending_message_count, info->complete_time_us);
    }

    public string Track { get; }
    public string Format { get; }
    public uint BitsPerSecond { get; }
    public uint MessagesPerSecond { get; }
    public TrackState State { get; }
    public long RouteDelayUs { get; }
    public ulong PendingMessageCount { get; }
    public long CompleteTimeUs { get; }
}

/// <summary>See viewcast_track_message.</summary>
public readonly unsafe ref struct TrackMessage
{
    private readonly viewcast_track_message _message;
    private readonly NativeHandle.Lease _lease;

    internal TrackMessage(viewcast_track_message message, NativeHandle.Lease lease) => (_message, _lease) = (message, lease);

    public string Track => InternText(_lease.CheckPointer(_message.track))!;
    public string Format => InternText(_lease.CheckPointer(_message.format))!;
    public ReadOnlySpan<byte> Payload => _lease.GetSpan<byte>(_message.payload, _message.payload_size);
    public ulong Epoch => _message.epoch;
    public ulong Sequence => _message.sequence;
    public long CaptureTimeUs => _message.capture_time_us;
    public long CaptureTimeErrorUs => _message.capture_time_error_us;
    public bool IsDeadlineVerified => _message.is_deadline_verified != 0;
    public uint BitsPerSecond => _message.bits_per_second;
    public uint MessagesPerSecond => _message.messages_per_second;
    public bool IsLate => _message.is_late != 0;
    public TrackGap Gap => _message.gap;
    public ulong GapMessageCount => _message.gap_message_count;
}
