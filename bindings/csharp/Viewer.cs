namespace Viewcast;

/// <summary>See viewcast_viewer_options.</summary>
public sealed class ViewerOptions
{
    public string? Ranker { get; set; }
    public long DeadlineUs { get; set; }
    public SyncScope SyncScope { get; set; }
    public bool AcceptsPartialFrames { get; set; }
}

/// <summary>Receives instants of ranked streams. viewcast.h documents each call. One thread at a time may poll.
/// Polling, waiting and setting the pose do not allocate.</summary>
public sealed unsafe class Viewer : IDisposable
{
    private readonly NativeHandle _handle;

    public Viewer(ConnectionOptions connection, ViewerOptions? options = null)
    {
        options ??= new ViewerOptions();
        using var arena = new NativeArena();
        var nativeOptions = new viewcast_viewer_options
        {
            connection = connection.ToNative(arena),
            ranker = arena.EncodeText(options.Ranker),
            deadline_us = options.DeadlineUs,
            sync_scope = options.SyncScope,
            accepts_partial_frames = Convert.ToByte(options.AcceptsPartialFrames),
        };
        viewcast_struct_sizes sizes = GetStructSizes();
        CheckResult(viewcast_viewer_create_with_sizes(&nativeOptions, &sizes, out IntPtr pointer));
        _handle = new NativeHandle(pointer, viewcast_viewer_destroy);
    }

    public long TimeUs => viewcast_viewer_get_time_us(_handle);
    public int FileDescriptor => viewcast_viewer_get_file_descriptor(_handle);
    public string? ConnectionError => InternText(viewcast_viewer_get_connection_error(_handle));

    public ViewerStatus GetStatus()
    {
        viewcast_viewer_status status;
        CheckResult(viewcast_viewer_get_status(_handle, &status));
        return new ViewerStatus(status);
    }

    public void SetRanking(params string[] streams)
    {
        using var arena = new NativeArena();
        CheckResult(viewcast_viewer_set_ranking(_handle, arena.EncodeTexts(streams), (nuint)streams.Length));
    }

    public void SetPose(SpacePose pose, float fovRadians, int maxStreamCount, int resolutionPixels = 0,
        double aspectRatio = 0)
    {
        var viewpoint = new viewcast_viewpoint
        {
            pose = pose,
            fov_radians = fovRadians,
            max_stream_count = (nuint)maxStreamCount,
            resolution_pixels = checked((uint)resolutionPixels),
            aspect_ratio = aspectRatio,
        };
        CheckResult(viewcast_viewer_set_pose(_handle, &viewpoint));
    }

    public void SetLayerLimit(string stream, int maxLayerCount)
    {
        using var arena = new NativeArena();
        CheckResult(viewcast_viewer_set_layer_limit(_handle, arena.EncodeText(stream), (nuint)maxLayerCount));
    }

    public void RequestKeyframe(string stream, int layerIndex)
    {
        using var arena = new NativeArena();
        CheckResult(viewcast_viewer_request_keyframe(_handle, arena.EncodeText(stream), (nuint)layerIndex));
    }

    public void SetLayout(params SiteLayout[] sites)
    {
        using var arena = new NativeArena();
        viewcast_site_layout* nativeSites = arena.PinArray(Array.ConvertAll(sites, site => site.ToNative(arena)));
        CheckResult(viewcast_viewer_set_layout(_handle, nativeSites, (nuint)sites.Length));
    }

    /// <summary>A copy of the layout, which is empty until the gateway has answered the first call.</summary>
    public SiteLayout[] GetLayout() => _handle.CopyResult(() =>
    {
        viewcast_site_layout* sites;
        nuint siteCount;
        CheckResult(viewcast_viewer_get_layout(_handle, &sites, &siteCount));
        var layout = new SiteLayout[siteCount];
        for (int index = 0; index < layout.Length; ++index) layout[index] = SiteLayout.FromNative(sites + index);
        return layout;
    });

    // As GetLayout, for the site of `stream` and without allocation. A site that the layout lacks is at the origin.
    internal (System.Numerics.Vector3 Position, float YawRadians) GetStage(string stream) =>
        _handle.CopyResult((Handle: _handle, Stream: stream), static request =>
        {
            ReadOnlySpan<char> siteName = request.Stream.AsSpan(0, Math.Max(0, request.Stream.IndexOf('/')));
            viewcast_site_layout* sites;
            nuint siteCount;
            CheckResult(viewcast_viewer_get_layout(request.Handle, &sites, &siteCount));
            for (viewcast_site_layout* site = sites; site != sites + siteCount; ++site)
            {
                if (!siteName.Equals(InternText(site->site_name).AsSpan(), StringComparison.OrdinalIgnoreCase)) continue;
                float yawRadians;
                CheckResult(viewcast_viewer_get_stage_yaw(request.Handle, site->site_name, &yawRadians));
                return (*(System.Numerics.Vector3*)site->stage, yawRadians);
            }
            return default;
        });

    /// <summary>The event and its spans are valid until the next call of this method or Dispose.</summary>
    public bool TryPoll(out ViewerEvent viewerEvent)
    {
        NativeHandle.Lease lease = _handle.RenewLease();
        viewcast_event nativeEvent;
        bool hasEvent = CheckResult(viewcast_viewer_poll(_handle, &nativeEvent));
        viewerEvent = new ViewerEvent(nativeEvent, lease);
        return hasEvent;
    }

    /// <summary>Returns whether a poll is due. A negative timeout has no limit.</summary>
    public bool Wait(TimeSpan timeout) => CheckResult(viewcast_viewer_wait(_handle, timeout.ToMicroseconds()));

    public void Dispose() => _handle.Dispose();
}
