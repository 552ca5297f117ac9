// The declarations of rgbd.h. A C bool is a byte, so that no struct is marshalled.
using System.Runtime.InteropServices;

namespace Viewcast;

internal static unsafe partial class Native
{
    private const string RgbdLibrary = "viewcast-rgbd";

    internal struct viewcast_rgbd_layers
    {
        public void* payloads, payloads_1, payloads_2, payloads_3; // An array.
        public nuint payload_sizes, payload_sizes_1, payload_sizes_2, payload_sizes_3; // An array.
        public nuint layer_count;
    }

    internal struct viewcast_rgbd_encoder_options
    {
        public uint layer_count;
        public uint color_quality;
        public float depth_step_meters;
        public float max_depth_meters;
    }

    internal struct viewcast_rgbd_extractor_options
    {
        public System.Numerics.Vector3 volume_min_meters;
        public System.Numerics.Vector3 volume_max_meters;
    }

    internal struct viewcast_rgbd_camera
    {
        public SpacePose pose;
        public fixed float focal_length_pixels[2];
        public fixed float principal_point_pixels[2];
        public fixed float distortion[8];
    }

    internal struct viewcast_rgbd_image
    {
        public uint width;
        public uint height;
        public void* depths;
        public byte* colors;
        public uint color_format;
        public float depth_unit_meters;
        public nuint depth_stride;
        public nuint color_stride;
    }

    internal struct viewcast_rgbd_decoded_image
    {
        public viewcast_rgbd_camera camera;
        public viewcast_rgbd_image image;
        public uint color_scale;
    }

    internal struct viewcast_rgbd_point_cloud
    {
        public float* positions;
        public byte* colors;
        public nuint point_count;
        public float point_spacing_meters;
    }

    internal struct viewcast_rgbd_dancers
    {
        public fixed float positions[3 * Library.RgbdMaxDancerCount];
        public nuint dancer_count;
    }

    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_locate_dancers(
        viewcast_rgbd_layers* frames, nuint frame_count, float floor_height_meters, viewcast_rgbd_dancers* dancers);
    [DllImport(RgbdLibrary)]
    internal static extern byte* viewcast_rgbd_get_last_error();
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_encoder_create(
        viewcast_rgbd_encoder_options* options, out IntPtr encoder);
    [DllImport(RgbdLibrary)]
    internal static extern void viewcast_rgbd_encoder_destroy(IntPtr encoder);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_encoder_set_target_sizes(
        NativeHandle encoder, nuint* target_sizes, nuint layer_count);
    [DllImport(RgbdLibrary)]
    internal static extern float viewcast_rgbd_encoder_get_depth_error_meters(NativeHandle encoder);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_encode_image(
        NativeHandle encoder, viewcast_rgbd_camera* camera, viewcast_rgbd_image* image, viewcast_rgbd_layers* layers);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_encode_studio_image(
        NativeHandle encoder, viewcast_rgbd_camera* camera, viewcast_rgbd_image* image, uint color_scale,
        viewcast_rgbd_layers* layers);
    [DllImport(RgbdLibrary)]
    internal static extern nuint viewcast_rgbd_encoder_get_layer_utilities(NativeHandle encoder, double* utilities);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_decoder_set_stage(
        NativeHandle decoder, float* position, float yaw_radians);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_decode_image(
        NativeHandle decoder, viewcast_rgbd_layers* layers, viewcast_rgbd_decoded_image* image);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_extractor_create(
        viewcast_rgbd_extractor_options* options, out IntPtr extractor);
    [DllImport(RgbdLibrary)]
    internal static extern void viewcast_rgbd_extractor_destroy(IntPtr extractor);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_learn_background(NativeHandle extractor, viewcast_rgbd_image* image);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_extract_foreground(
        NativeHandle extractor, viewcast_rgbd_camera* camera, viewcast_rgbd_image* image, viewcast_rgbd_image* foreground);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_decoder_create(out IntPtr decoder);
    [DllImport(RgbdLibrary)]
    internal static extern void viewcast_rgbd_decoder_destroy(IntPtr decoder);
    [DllImport(RgbdLibrary)]
    internal static extern Result viewcast_rgbd_decode_layers(
        NativeHandle decoder, viewcast_rgbd_layers* layers, viewcast_rgbd_point_cloud* cloud);
}
