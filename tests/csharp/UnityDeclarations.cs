// Hand-written declarations with which the Unity scripts compile. This checks their use of the binding, and nothing
// about Unity. No test runs them.
#nullable disable
namespace UnityEngine;

public class TooltipAttribute : Attribute { public TooltipAttribute(string text) { } }
public class RangeAttribute : Attribute { public RangeAttribute(float min, float max) { } }
public class RequireComponent : Attribute { public RequireComponent(Type type) { } }
public static class Application { public static string persistentDataPath; }
public enum MeshTopology { Triangles }
public class Shader { }
public struct Matrix4x4 { }
public record struct Bounds(Vector3 center, Vector3 size);

public struct Vector3
{
    public float x, y, z;
    public static Vector3 one;
    public static Vector3 operator *(Vector3 vector, float factor) => default;
}

public struct Quaternion
{
    public float x, y, z, w;
    public static Quaternion Inverse(Quaternion rotation) => default;
    public static Quaternion operator *(Quaternion left, Quaternion right) => default;
}

public class Transform
{
    public Vector3 position;
    public Quaternion rotation;
    public Matrix4x4 localToWorldMatrix;
    public Vector3 InverseTransformPoint(Vector3 point) => default;
}

public class MonoBehaviour
{
    public Transform transform;
    public T GetComponent<T>() => default;
    public static void Destroy(object target) { }
}

public class Camera
{
    public static Camera main;
    public Transform transform;
    public float fieldOfView;
    public int pixelWidth, pixelHeight;
    public bool stereoEnabled;
}

public record ComputeBuffer(int count, int stride)
{
    public void SetData(Array data, int sourceIndex, int destinationIndex, int count) { }
    public void Release() { }
}

public record Material(Shader shader)
{
    public void SetMatrix(string name, Matrix4x4 value) { }
    public void SetBuffer(string name, ComputeBuffer value) { }
}

public static class Graphics
{
    public static void DrawProcedural(Material material, Bounds bounds, MeshTopology topology, int vertexCount) { }
}
