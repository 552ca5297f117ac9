using System.Collections.Concurrent;
using System.Numerics;

namespace Viewcast;

/// <summary>An element of a GPU buffer: 20 bytes.</summary>
public struct PointVertex
{
    /// <summary>Left-handed; see <see cref="LeftHanded"/>.</summary>
    public Vector3 Position;
    public float SpacingMeters;
    public byte Red, Green, Blue, Alpha;
}

/// <summary>Polls a viewer and decodes its instants on a thread, for a render loop that takes the latest one.
/// A render loop cannot poll by itself: an instant may be released just before its deadline, and would expire before
/// the next rendered frame. Three buffers rotate, so neither thread waits or allocates once they have grown.</summary>
public sealed class PointCloudReceiver : IDisposable
{
    private static readonly TimeSpan StopCheckInterval = TimeSpan.FromMilliseconds(50);
    // Without an instant for this long the picture is cleared, so that a dancer who has left does not stay frozen.
    private const long StaleTimeoutUs = 2_000_000;
    // More than the library keeps while no instant arrives.
    private const int MaxViewCount = 256;

    private readonly Viewer _viewer;
    private readonly RgbdDecoder _decoder = new();
    private readonly ConcurrentDictionary<string, string> _refusals = new();
    // From the view in effect to the latest one.
    private readonly List<(ulong Id, HashSet<string> Streams)> _views = new() { (0, new HashSet<string>()) };
    private readonly object _swapLock = new();
    private readonly Thread _thread;
    private PointBuffer _decoding = new(), _latest = new(), _taken = new();
    private PointBuffer _previous = new(); // Of the last instant: _latest or _taken.
    private bool _hasNewPoints;
    private long _clearTimeUs = long.MaxValue;
    private long _undecodableFrameCount;
    private volatile bool _isStopRequested;
    private volatile Exception? _failure;

    /// <summary>Nothing else may poll <paramref name="viewer"/>, which must be disposed after this object.</summary>
    public PointCloudReceiver(Viewer viewer)
    {
        _viewer = viewer;
        viewer.GetLayout(); // Requests it, so that the stages are known before the first frame.
        _thread = new Thread(ReceiveEvents) { IsBackground = true, Name = "viewcast point clouds" };
        _thread.Start();
    }

    /// <summary>A message for each ranked stream that is refused.</summary>
    public IReadOnlyDictionary<string, string> Refusals => _refusals;

    /// <summary>Frames of another payload format. Their stream has no points.</summary>
    public long UndecodableFrameCount => Interlocked.Read(ref _undecodableFrameCount);

    /// <summary>Returns false if nothing has changed. The points are valid until the next call that returns true.</summary>
    public bool TryTakePoints(out ArraySegment<PointVertex> points)
    {
        if (_failure != null) throw new InvalidOperationException("the receiving thread has failed", _failure);
        points = default;
        lock (_swapLock)
        {
            if (!_hasNewPoints) return false;
            (_taken, _latest, _hasNewPoints) = (_latest, _taken, false);
            points = new ArraySegment<PointVertex>(_taken.Vertices, 0, _taken.Count);
            return true;
        }
    }

    public void Dispose()
    {
        _isStopRequested = true;
        _thread.Join();
        _decoder.Dispose();
    }

    private void ReceiveEvents()
    {
        try
        {
            while (!_isStopRequested)
            {
                if (_viewer.TryPoll(out ViewerEvent viewerEvent)) HandleEvent(viewerEvent);
                else if (_viewer.TimeUs >= _clearTimeUs) SwapBuffers(clearTimeUs: long.MaxValue);
                else _viewer.Wait(StopCheckInterval);
            }
        }
        catch (Exception error)
        {
            _failure = error;
        }
    }

    private void HandleEvent(ViewerEvent viewerEvent)
    {
        switch (viewerEvent.Type)
        {
            case ViewerEventType.Instant:
                for (int index = 0; index < viewerEvent.FrameCount; ++index) DecodeFrame(viewerEvent.GetFrame(index));
                if (_views[0].Id < viewerEvent.ViewId) SetEffectiveView(viewerEvent.ViewId);
                KeepGrantedStreams();
                SwapBuffers(_viewer.TimeUs + StaleTimeoutUs);
                break;
            case ViewerEventType.StreamStatus:
                if (viewerEvent.Cause is RefusalCause.BetweenCaptures or RefusalCause.FrameMissing) break;
                if (viewerEvent.IsGranted) _refusals.TryRemove(viewerEvent.Stream!, out _);
                else _refusals[viewerEvent.Stream!] = viewerEvent.Detail?.Message ?? viewerEvent.Reason.GetName();
                break;
            case ViewerEventType.ViewSent:
                var streams = new HashSet<string>();
                for (int rank = 0; rank < viewerEvent.RankingLength; ++rank) streams.Add(viewerEvent.GetRankedStream(rank));
                if (streams.Count == 0) _views.Clear(); // An empty view takes effect at once, and has no instant.
                if (_views.Count == MaxViewCount) _views.RemoveAt(1);
                _views.Add((viewerEvent.ViewId, streams));
                ExpireStatuses();
                break;
        }
    }

    // A stream keeps its last frame over a dropped frame, and between the captures of a slower camera.
    private void KeepGrantedStreams()
    {
        foreach (string stream in _views[0].Streams)
        {
            if (!_refusals.ContainsKey(stream)) _decoding.AppendStream(_previous, stream);
        }
    }

    private void SetEffectiveView(ulong viewId)
    {
        while (_views.Count > 1 && _views[0].Id < viewId) _views.RemoveAt(0);
        ExpireStatuses();
    }

    // A status lasts until neither the view in effect nor the latest view has its stream.
    private void ExpireStatuses()
    {
        bool IsUnranked(string stream) =>
            !_views[0].Streams.Contains(stream) && !_views[_views.Count - 1].Streams.Contains(stream);
        foreach (string stream in _refusals.Keys)
        {
            if (IsUnranked(stream)) _refusals.TryRemove(stream, out _);
        }
    }

    private void DecodeFrame(Frame frame)
    {
        try
        {
            _decoder.FollowLayout(_viewer, frame.Stream);
            _decoding.AppendCloud(frame.Stream, _decoder.DecodeFrame(frame));
        }
        catch (ViewcastException error) when (error.Result == Result.ErrorInvalidArgument)
        {
            _decoding.AppendRange(frame.Stream, 0); // Replaces the stream's last points.
            Interlocked.Increment(ref _undecodableFrameCount);
        }
    }

    private void SwapBuffers(long clearTimeUs)
    {
        _previous = _decoding;
        lock (_swapLock) (_latest, _decoding, _hasNewPoints) = (_decoding, _latest, true);
        _decoding.Clear();
        _clearTimeUs = clearTimeUs;
    }

    private sealed class PointBuffer
    {
        public PointVertex[] Vertices = Array.Empty<PointVertex>();
        public int Count;

        private readonly Dictionary<string, (int Start, int Length)> _streamRanges = new();

        public void Clear()
        {
            Count = 0;
            _streamRanges.Clear();
        }

        public void AppendStream(PointBuffer source, string stream)
        {
            if (_streamRanges.ContainsKey(stream)) return;
            if (!source._streamRanges.TryGetValue(stream, out (int Start, int Length) range)) return;
            source.Vertices.AsSpan(range.Start, range.Length).CopyTo(AppendRange(stream, range.Length));
        }

        public void AppendCloud(string stream, PointCloud cloud)
        {
            ReadOnlySpan<Vector3> positions = cloud.Positions;
            ReadOnlySpan<byte> colors = cloud.Colors;
            Span<PointVertex> vertices = AppendRange(stream, positions.Length);
            for (int index = 0; index < vertices.Length; ++index)
            {
                ref PointVertex vertex = ref vertices[index];
                vertex.Position = LeftHanded.ConvertPosition(positions[index]);
                vertex.SpacingMeters = cloud.PointSpacingMeters;
                vertex.Red = colors[3 * index];
                vertex.Green = colors[3 * index + 1];
                vertex.Blue = colors[3 * index + 2];
                vertex.Alpha = byte.MaxValue;
            }
        }

        public Span<PointVertex> AppendRange(string stream, int length)
        {
            _streamRanges[stream] = (Count, length);
            Count += length;
            if (Count > Vertices.Length) Array.Resize(ref Vertices, Count + Count / 2);
            return Vertices.AsSpan(Count - length, length);
        }
    }
}
