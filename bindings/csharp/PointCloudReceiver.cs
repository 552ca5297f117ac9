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

    private readonly Viewer _viewer;
    private readonly RgbdDecoder _decoder = new();
    private readonly ConcurrentDictionary<string, string> _refusals = new();
    private readonly object _swapLock = new();
    private readonly Thread _thread;
    private PointBuffer _decoding = new(), _latest = new(), _taken = new();
    private bool _hasNewPoints;
    private long _clearTimeUs = long.MaxValue;
    private long _undecodableFrameCount;
    private volatile bool _isStopRequested;
    private volatile Exception? _failure;

    /// <summary>Nothing else may poll <paramref name="viewer"/>, which must be disposed after this object.</summary>
    public PointCloudReceiver(Viewer viewer)
    {
        _viewer = viewer;
        _thread = new Thread(ReceiveEvents) { IsBackground = true, Name = "viewcast point clouds" };
        _thread.Start();
    }

    /// <summary>A message for each ranked stream that is refused.</summary>
    public IReadOnlyDictionary<string, string> Refusals => _refusals;

    /// <summary>Frames that were skipped because they hold another payload format.</summary>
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
                SwapBuffers(_viewer.TimeUs + StaleTimeoutUs);
                break;
            case ViewerEventType.StreamStatus when viewerEvent.IsGranted:
                _refusals.TryRemove(viewerEvent.Stream!, out _);
                break;
            case ViewerEventType.StreamStatus when viewerEvent.Detail?.Cause != RefusalCause.BetweenCaptures:
                _refusals[viewerEvent.Stream!] = viewerEvent.Detail?.Message ?? viewerEvent.Reason.GetName();
                break;
            case ViewerEventType.ViewSent when !_refusals.IsEmpty:
                var unranked = new HashSet<string>(_refusals.Keys);
                for (int rank = 0; rank < viewerEvent.RankingLength; ++rank)
                    unranked.Remove(viewerEvent.GetRankedStream(rank));
                foreach (string stream in unranked) _refusals.TryRemove(stream, out _);
                break;
        }
    }

    private void DecodeFrame(Frame frame)
    {
        try
        {
            _decoding.AppendCloud(_decoder.DecodeFrame(frame));
        }
        catch (ViewcastException error) when (error.Result == Result.ErrorInvalidArgument)
        {
            Interlocked.Increment(ref _undecodableFrameCount);
        }
    }

    private void SwapBuffers(long clearTimeUs)
    {
        lock (_swapLock) (_latest, _decoding, _hasNewPoints) = (_decoding, _latest, true);
        _decoding.Count = 0;
        _clearTimeUs = clearTimeUs;
    }

    private sealed class PointBuffer
    {
        public PointVertex[] Vertices = Array.Empty<PointVertex>();
        public int Count;

        public void AppendCloud(PointCloud cloud)
        {
            ReadOnlySpan<Vector3> positions = cloud.Positions;
            ReadOnlySpan<byte> colors = cloud.Colors;
            int newCount = Count + positions.Length;
            if (newCount > Vertices.Length) Array.Resize(ref Vertices, newCount + newCount / 2);
            Span<PointVertex> vertices = Vertices.AsSpan(Count, positions.Length);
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
            Count = newCount;
        }
    }
}
