static class ClientTests
{
    public static void DeliversLayersByteForByteWithoutAllocation(Site site)
    {
        using var publisher = new Publisher(site.Camera, new() { LayerUtilities = [0.2, 0.5, 1] });
        using var viewer = new Viewer(site.Lobby);
        var bytes = new byte[300_000];
        new Random(1).NextBytes(bytes);
        OutgoingLayer[] layers = [new(bytes.AsMemory(0, 1)), new(bytes.AsMemory(1, 999)), new(bytes.AsMemory(1000))];
        var pose = new SpacePose(new(0, 1.5f, 3), Quaternion.Identity);
        ulong lastSequence = 0;
        AssertNoAllocationPerFrame(() =>
        {
            long tickUs = publisher.TakeTickUs();
            publisher.WaitUntil(tickUs);
            publisher.TakeKeyframeRequest();
            publisher.PublishLayers(layers, tickUs, tickUs);
            viewer.SetPose(pose, fovRadians: 1.5f, maxStreamCount: 2);
            viewer.Wait(TimeSpan.FromMilliseconds(5));
            int frameCount = 0;
            while (viewer.TryPoll(out ViewerEvent instant))
            {
                if (instant.Type != ViewerEventType.Instant) continue;
                Frame frame = instant.GetFrame(0);
                AssertEqual("studio/0", frame.Stream);
                AssertTrue(frame.Sequence > lastSequence && frame.LayerCount == 3 && frame.IsKeyframe(2));
                AssertTrue(frame.SourceCaptureTimeUs <= tickUs && viewer.GetStatus().IsConnected);
                for (int index = 0; index < 3; ++index)
                    AssertTrue(frame.GetPayload(index).SequenceEqual(layers[index].Payload.Span));
                lastSequence = frame.Sequence;
                ++frameCount;
            }
            return frameCount;
        });
        AssertTrue(publisher.GetStatus() is { IsConnected: true, PublishedFrameCount: >= 80, FramesPerSecond: 30 });
        AssertEqual(null, publisher.ConnectionError ?? viewer.ConnectionError);
    }

    public static void DetectsAnAllocationPerFrame(Site site) =>
        AssertThrows<Exception>(() => AssertNoAllocationPerFrame(() => new string('x', 1).Length));

    public static void LimitsTheLayersOfAFreeRunningSensor(Site site)
    {
        using var publisher = new Publisher(site.Camera, new() { SensorFramesPerSecond = 100, LayerUtilities = [0.5, 1] });
        using var viewer = new Viewer(site.Lobby, new() { AcceptsPartialFrames = true, SyncScope = SyncScope.Site });
        viewer.SetLayerLimit("studio/0", 1);
        viewer.SetRanking("studio/0");
        AssertTrue(publisher.TakeKeyframeRequest(1) && !publisher.TakeKeyframeRequest(2));
        long exposureUs = publisher.TimeUs;
        RepeatUntil(() =>
        {
            publisher.WaitUntil(exposureUs += 10_000);
            if (publisher.SelectExposure(exposureUs))
                publisher.PublishLayers(new OutgoingLayer[] { new(new byte[1]), new(new byte[2]) }, exposureUs);
            if (!viewer.TryPoll(out ViewerEvent instant) || instant.FrameCount == 0) return false;
            AssertTrue(instant.GetFrame(0) is { LayerCount: 1, PublishedLayerCount: 2 });
            AssertEqual(RefusalCause.LayerLimit, instant.GetFrame(0).MissingLayer!.Cause);
            return publisher.GetStatus().SkippedExposureCount > 0;
        });
    }

    public static void ReportsTheRankingAndARefusal(Site site)
    {
        using var viewer = new Viewer(site.Lobby);
        viewer.SetRanking("studio/1", "studio/0");
        AssertTrue(viewer.Wait(Timeout.InfiniteTimeSpan) && viewer.FileDescriptor >= 0);
        AssertTrue(viewer.TryPoll(out ViewerEvent sent) && sent is { Type: ViewerEventType.ViewSent, RankingLength: 2 });
        AssertEqual("studio/0", sent.GetRankedStream(1));
        RepeatUntil(() => viewer.TryPoll(out ViewerEvent status) && status is
        {
            Stream: "studio/1", IsGranted: false, Reason: RefusalReason.Offline,
            Detail: { Cause: RefusalCause.CameraOffline, Site: "studio", Message.Length: > 0 },
        });
        AssertEqual("offline site_down", $"{RefusalReason.Offline.GetName()} {RefusalCause.SiteDown.GetName()}");
    }

    public static void ReadsAndReplacesTheLayout(Site site)
    {
        using var viewer = new Viewer(site.Lobby);
        RepeatUntil(() => viewer.GetLayout().Length == 1);
        SiteLayout layout = viewer.GetLayout()[0];
        AssertEqual(("studio", 1), (layout.SiteName, layout.Cameras[1].CameraIndex));
        AssertNear(new(0, 0.5f, 2), layout.Cameras[1].Pose.Position);
        AssertEqual(Quaternion.Identity, layout.Cameras[1].Pose.Orientation);
        (layout.Stage, layout.DancerPositions) = (new(1, 0, 2), [new(1, 0, 3), new(2, 0, 1)]);
        viewer.SetLayout(layout);
        AssertNear(layout.Stage, viewer.GetLayout()[0].Stage);
        AssertNear(new(2, 0, 1), viewer.GetLayout()[0].DancerPositions[1]);
    }

    public static void DeliversTrackMessagesWithoutAllocation(Site site)
    {
        using var source = new TrackClient(site.GetConnection("track-music"), "opus", messagesPerSecond: 200);
        using var listener = new TrackClient(site.Lobby);
        listener.SetSubscriptions("*/*");
        RepeatUntil(() => listener.ListTracks() is [{ Track: "studio/music", Format: "opus", MessagesPerSecond: 200 }]);
        AssertNoAllocationPerFrame(() =>
        {
            Thread.Sleep(10);
            source.PublishMessage("beat"u8, source.TimeUs);
            listener.Wait(TimeSpan.FromMilliseconds(5));
            int messageCount = 0;
            for (; listener.TryPoll(out TrackMessage message); ++messageCount)
                AssertTrue(message is { Track: "studio/music", Format: "opus" } && message.Payload.SequenceEqual("beat"u8));
            return messageCount;
        });
        AssertTrue(!listener.TryGetSpaceClock(out _, out _)); // The gateway has no time reference.
        var error = AssertThrows<ViewcastException>(() =>
        {
            for (int index = 0; index < 1000; ++index) source.PublishMessage(new byte[1000], source.TimeUs);
        });
        AssertEqual(Result.ErrorLimit, error.Result);
    }

    public static void ThrowsForInvalidArguments(Site site)
    {
        AssertEqual(typeof(Viewer).Assembly.GetName().Version!.ToString(3), Library.Version);
        var error = AssertThrows<ViewcastException>(() => new Viewer(site.GetConnection("missing")));
        AssertTrue(error.Result == Result.ErrorConfiguration && error.Message.Contains("舞台/missing.pem"));
        using var viewer = new Viewer(site.Lobby);
        AssertEqual(Result.ErrorInvalidArgument, AssertThrows<ViewcastException>(() => viewer.SetRanking("x")).Result);
        AssertThrows<ViewcastException>(() => viewer.SetRanking("studio/0", null!));
        AssertThrows<ViewcastException>(() => viewer.SetPose(new(default, Quaternion.Identity), 1, maxStreamCount: -1));
        AssertThrows<ArgumentException>(() => viewer.SetRanking("studio/0\0"));
        using var publisher = new Publisher(site.Camera);
        AssertThrows<ArgumentException>(() => publisher.PublishLayers(new OutgoingLayer[5], publisher.TimeUs));
        AssertThrows<ViewcastException>(() => publisher.PublishLayers(default(RgbdLayers), publisher.TimeUs));
    }

    public static void ThrowsInsteadOfReadingFreedMemory(Site site)
    {
        var viewer = new Viewer(site.Lobby);
        int index = 0;
        foreach (Action invalidateEvent in new Action[] { () => viewer.TryPoll(out _), viewer.Dispose })
        {
            viewer.SetRanking($"studio/{index++}");
            AssertThrows<InvalidOperationException>(() =>
            {
                ViewerEvent sent;
                do AssertTrue(viewer.TryPoll(out sent));
                while (sent.Type != ViewerEventType.ViewSent);
                invalidateEvent();
                sent.GetRankedStream(0);
            });
        }
        AssertThrows<ObjectDisposedException>(() => viewer.GetStatus());
        viewer.Dispose();
    }
}
