using System.Runtime.InteropServices;

static class PointCloudTests
{
    private const int Side = 64;
    private static readonly ushort[] Depths = Enumerable.Repeat((ushort)2000, Side * Side).ToArray();
    private static readonly byte[] Colors = Depths.SelectMany(_ => new byte[] { 40, 120, 200 }).ToArray();
    private static readonly RgbdCamera Camera = new()
    {
        Pose = new(new(0, 1.5f, 2.5f), Quaternion.Identity),
        FocalLengthPixels = new(63),
        PrincipalPointPixels = new(31.5f),
    };

    public static void ConvertsPosesLikePoints(Site site)
    {
        Vector3 position = new(1, 2, 3);
        Quaternion rotation = Quaternion.CreateFromYawPitchRoll(0.7f, -0.4f, 0.2f);
        SpacePose pose = LeftHanded.ConvertPose(position, rotation);
        AssertNear(new(1, 2, -3), pose.Position);
        // Unity's forward, up and right are the shared space's.
        (Vector3, Vector3)[] axes =
            [(Vector3.UnitZ, -Vector3.UnitZ), (Vector3.UnitY, Vector3.UnitY), (Vector3.UnitX, Vector3.UnitX)];
        foreach (var (unityAxis, sharedAxis) in axes)
        {
            Vector3 expected = LeftHanded.ConvertPosition(Vector3.Transform(unityAxis, rotation));
            AssertNear(expected, Vector3.Transform(sharedAxis, pose.Orientation));
        }
    }

    public static void ComputesTheConeThroughADisplaysCorners(Site site)
    {
        var cone = new ViewCone(verticalFovDegrees: 90, widthPixels: 1000, heightPixels: 1000);
        AssertTrue(MathF.Abs(MathF.Cos(cone.FovRadians / 2) - Vector3.Normalize(Vector3.One).Z) < 1e-5f);
        AssertEqual(1414, cone.ResolutionPixels);
    }

    public static void ASpanOutlivesTheLastReferenceToItsEncoder(Site site)
    {
        [System.Runtime.CompilerServices.MethodImpl(System.Runtime.CompilerServices.MethodImplOptions.NoInlining)]
        static ReadOnlySpan<byte> EncodeWithoutDispose() => new RgbdEncoder()
            .EncodeImage(Camera, new() { Width = Side, Height = Side, Depths = Depths, Colors = Colors }).GetPayload(0);
        ReadOnlySpan<byte> payload = EncodeWithoutDispose();
        byte[] expected = payload.ToArray();
        GC.Collect();
        GC.WaitForPendingFinalizers();
        AssertTrue(payload.SequenceEqual(expected));
    }

    public static void EncodesOnlyTheLayersWithATargetSize(Site site)
    {
        using var encoder = new RgbdEncoder();
        encoder.SetTargetSizes([0, 1]);
        AssertEqual(2, encoder.EncodeImage(Camera, MakeImage()).LayerCount);
        AssertEqual(0f, encoder.DepthErrorMeters); // A flat wall needs no coefficient.
        AssertEqual(3, encoder.GetLayerUtilities().Length);
        using var publisher = new Publisher(site.Camera);
        encoder.FollowAdvice(publisher);
        AssertEqual(1, encoder.EncodeImage(Camera, MakeImage()).LayerCount);
        AssertThrows<ViewcastException>(() => publisher.GetLayerAdvice(1));
    }

    public static void ExtractsWhatWasNotInTheEmptyRoom(Site site)
    {
        using var extractor = new RgbdExtractor();
        extractor.LearnBackground(MakeImage());
        ushort[] depths = [.. Depths];
        depths.AsSpan(0, 4 * Side).Fill(500);
        RgbdImage foreground = extractor.ExtractForeground(Camera, MakeImage() with { Depths = depths }, depths);
        AssertEqual(4 * Side, foreground.Depths.Count((ushort)500));
        AssertEqual((Side - 4) * Side, foreground.Depths.Count((ushort)0));
        AssertThrows<ArgumentException>(() => extractor.ExtractForeground(Camera, MakeImage(), new ushort[1]));
    }

    public static void DecodesAPrefixAndRefusesInvalidBuffers(Site site)
    {
        using var encoder = new RgbdEncoder(layerCount: 4);
        using var decoder = new RgbdDecoder();
        RgbdLayers layers = encoder.EncodeImage(Camera, MakeImage());
        AssertEqual(32 * 32, decoder.DecodeLayers(layers.GetPayload(0), layers.GetPayload(1)).Positions.Length);
        PointCloud cloud =
            decoder.DecodeLayers(layers.GetPayload(0), layers.GetPayload(1), layers.GetPayload(2), layers.GetPayload(3));
        AssertNear(new(1, 0.5f, 0.5f), cloud.Positions[Side * Side - 1]);
        AssertThrows<ViewcastException>(() => decoder.DecodeLayers("other format"u8));
        AssertThrows<ArgumentException>(() => encoder.EncodeImage(Camera, MakeImage() with { Height = Side + 1 }));
        AssertThrows<ArgumentException>(() => encoder.EncodeImage(Camera, MakeImage() with { ColorStride = 4 * Side }));
    }

    public static void PlacesAStudioImageAndKeepsItsColorScale(Site site)
    {
        using var encoder = new RgbdEncoder(layerCount: 1);
        using var decoder = new RgbdDecoder();
        byte[] colors = [.. Colors, .. Colors, .. Colors, .. Colors];
        RgbdLayers layers = encoder.EncodeStudioImage(Camera, MakeImage() with { Colors = colors }, colorScale: 2);
        decoder.SetStage(new(10, 0, 0), MathF.PI / 2);
        AssertNear(new(10.5f, 0.5f, -1), decoder.DecodeLayers(layers.GetPayload(0)).Positions[Side * Side - 1]);
        DecodedImage decoded = decoder.DecodeImage(layers.GetPayload(0));
        AssertNear(new(12.5f, 1.5f, 0), decoded.Camera.Pose.Position);
        AssertEqual(2, decoded.ColorScale);
        AssertEqual(16 * Side * Side, decoded.Image.Colors.Length);
        AssertEqual((ushort)2000, decoded.Image.Depths[^1]);
        AssertThrows<ArgumentException>(() => encoder.EncodeStudioImage(Camera, MakeImage(), colorScale: 2));
    }

    public static void ReceivesLeftHandedPointsWithoutAllocation(Site site)
    {
        using var encoder = new RgbdEncoder();
        using var publisher = new Publisher(site.Camera, new() { LayerUtilities = [0.3, 0.6, 1] });
        using var viewer = new Viewer(site.Lobby);
        using var receiver = new PointCloudReceiver(viewer);
        viewer.SetRanking("studio/0");
        AssertEqual(20, Marshal.SizeOf<PointVertex>());
        AssertNoAllocationPerFrame(() =>
        {
            long tickUs = publisher.TakeTickUs();
            publisher.WaitUntil(tickUs);
            publisher.PublishLayers(encoder.EncodeImage(Camera, MakeImage()), tickUs, tickUs);
            if (!receiver.TryTakePoints(out ArraySegment<PointVertex> points)) return 0;
            AssertEqual(Side * Side, points.Count);
            AssertNear(new(1, 0.5f, -0.5f), points[^1].Position);
            AssertTrue(points[^1] is { Red: > 195 and < 205, Green: > 115 and < 125, Blue: > 35 and < 45, Alpha: 255 });
            AssertTrue(points[^1].SpacingMeters is > 0.03f and < 0.033f);
            return 1;
        });
        RepeatUntil(() => receiver.TryTakePoints(out ArraySegment<PointVertex> points) && points.Count == 0);
    }

    public static void ReceivedPointsMoveWithTheStage(Site site)
    {
        using var encoder = new RgbdEncoder(layerCount: 1);
        using var publisher = new Publisher(site.Camera);
        using var viewer = new Viewer(site.Lobby);
        using var receiver = new PointCloudReceiver(viewer);
        viewer.SetRanking("studio/0");
        foreach (float x in new[] { 5f, -3f })
        {
            viewer.SetLayout(new SiteLayout { SiteName = "studio", Stage = new(x, 0, 0) });
            RepeatUntil(() =>
            {
                long tickUs = publisher.TakeTickUs();
                publisher.WaitUntil(tickUs);
                publisher.PublishLayers(encoder.EncodeStudioImage(Camera, MakeImage()), tickUs, tickUs);
                return receiver.TryTakePoints(out ArraySegment<PointVertex> points) && points.Count > 0 &&
                    Vector3.Distance(points[^1].Position, new(x + 1, 0.5f, -0.5f)) < 1e-3f;
            });
        }
    }

    public static void ListsRefusalsAndCountsOtherPayloads(Site site)
    {
        using var viewer = new Viewer(site.Lobby);
        using var receiver = new PointCloudReceiver(viewer);
        viewer.SetRanking("studio/0", "studio/1");
        RepeatUntil(() => receiver.Refusals.Count == 2);
        viewer.SetRanking("studio/0");
        using var publisher = new Publisher(site.Camera);
        RepeatUntil(() =>
        {
            publisher.WaitUntil(publisher.TakeTickUs());
            publisher.PublishFrame("other format"u8, publisher.TimeUs);
            return receiver.UndecodableFrameCount > 0 && receiver.Refusals.Count == 0;
        });
    }

    public static void LocatesOneDancerInEachOfTwoFrames(Site site)
    {
        using var encoder = new RgbdEncoder(layerCount: 1);
        var locator = new DancerLocator();
        ushort[] column = Depths.Select((depth, index) => index % Side is >= 26 and < 38 ? depth : default).ToArray();
        foreach (float x in new[] { -2f, 2f })
        {
            RgbdCamera camera = Camera with { Pose = new(new(x, 1, 3), Quaternion.Identity) };
            locator.AddFrame(encoder.EncodeImage(camera, MakeImage() with { Depths = column }).GetPayload(0));
        }
        Vector3[] dancers = locator.LocateDancers().ToArray().OrderBy(position => position.X).ToArray();
        AssertEqual(2, dancers.Length);
        AssertTrue(Vector3.Distance(dancers[0], new(-2, 0, 1)) < 0.1f && Vector3.Distance(dancers[1], new(2, 0, 1)) < 0.1f);
    }

    private static RgbdImage MakeImage() =>
        new() { Width = Side, Height = Side, Depths = Depths, Colors = Colors, ColorFormat = RgbdColorFormat.Bgr };
}
