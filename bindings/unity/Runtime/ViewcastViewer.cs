#nullable disable
using System;
using System.IO;
using UnityEngine;
using Numerics = System.Numerics;

namespace Viewcast.Unity
{
    /// <summary>Requests the streams that a camera sees. This object's transform is the shared space's origin.</summary>
    public sealed class ViewcastViewer : MonoBehaviour
    {
        [Tooltip("HOST:PORT of every gateway of this site.")]
        public string[] GatewayAddresses = Array.Empty<string>();
        [Tooltip("A viewer's credential. A relative path starts at Application.persistentDataPath.")]
        public string CredentialPath = "viewer.pem";
        [Tooltip("Its pose ranks the streams. The default is the main camera.")]
        public Camera ViewCamera;
        [Range(1, Library.MaxRankingLength)]
        public int MaxStreamCount = 8;
        [Tooltip("Independent shows each site as soon as its frames arrive. A change applies when the component is enabled.")]
        public SyncScope SyncScope = SyncScope.Site;

        /// <summary>The points of a new instant, in this object's local space. They are valid during the call.</summary>
        public event Action<ArraySegment<PointVertex>> PointsChanged;

        // Both are null while the component is disabled.
        public Viewer Viewer { get; private set; }
        public PointCloudReceiver Receiver { get; private set; }

        private void OnEnable()
        {
            string path = Path.Combine(Application.persistentDataPath, CredentialPath);
            var options = new ViewerOptions { AcceptsPartialFrames = true, SyncScope = SyncScope };
            Viewer = new Viewer(new ConnectionOptions(path, GatewayAddresses), options);
            Receiver = new PointCloudReceiver(Viewer);
        }

        private void Update()
        {
            if (Receiver == null) return;
            Camera viewCamera = ViewCamera != null ? ViewCamera : Camera.main;
            if (viewCamera != null) SetPose(viewCamera);
            if (Receiver.TryTakePoints(out ArraySegment<PointVertex> points)) PointsChanged?.Invoke(points);
        }

        private void OnDisable()
        {
            Receiver?.Dispose();
            Viewer?.Dispose();
            (Receiver, Viewer) = (null, null);
            PointsChanged?.Invoke(ArraySegment<PointVertex>.Empty);
        }

        private void SetPose(Camera viewCamera)
        {
            var position = transform.InverseTransformPoint(viewCamera.transform.position);
            var rotation = UnityEngine.Quaternion.Inverse(transform.rotation) * viewCamera.transform.rotation;
            SpacePose pose = LeftHanded.ConvertPose(
                new Numerics.Vector3(position.x, position.y, position.z),
                new Numerics.Quaternion(rotation.x, rotation.y, rotation.z, rotation.w));
            var cone = new ViewCone(viewCamera.fieldOfView, viewCamera.pixelWidth, viewCamera.pixelHeight);
            // The two eyes of a headset see more than one rectangle.
            double aspectRatio = viewCamera.stereoEnabled ? 0 : cone.AspectRatio;
            Viewer.SetPose(pose, cone.FovRadians, MaxStreamCount, cone.ResolutionPixels, aspectRatio);
        }
    }
}
