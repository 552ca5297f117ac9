"""Builds a program against the C# binding."""

from pathlib import Path

from harness.case import BUILD_DIRECTORY, SOURCE_DIRECTORY, MissingDependencyError, run_command

PROJECT = f"""<Project Sdk="Microsoft.NET.Sdk">
  <PropertyGroup>
    <OutputType>Exe</OutputType><TargetFramework>net8.0</TargetFramework><UseAppHost>false</UseAppHost>
    <ImplicitUsings>enable</ImplicitUsings>
  </PropertyGroup>
  <ItemGroup><ProjectReference Include="{SOURCE_DIRECTORY}/bindings/csharp/Viewcast.Managed.csproj" /></ItemGroup>
</Project>"""


def build_csharp_program(source_text):
    """Returns the command that runs it."""
    if not (BUILD_DIRECTORY / "csharp").exists():
        raise MissingDependencyError("needs the .NET SDK of `./run csharp`")
    Path("renderer").mkdir()
    Path("renderer/Renderer.csproj").write_text(PROJECT)
    Path("renderer/Program.cs").write_text(source_text)
    dotnet = SOURCE_DIRECTORY / "scripts/dotnet.sh"
    options = ["--source", Path.cwd(), "--disable-build-servers", "-p:NuGetAudit=false", "--verbosity", "quiet"]
    run_command(dotnet, "build", "renderer", "--artifacts-path", Path("artifacts").absolute(), *options)
    return [dotnet, "artifacts/bin/Renderer/debug/Renderer.dll"]
