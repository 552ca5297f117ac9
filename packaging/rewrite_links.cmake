# Runs during the installation, which puts docs/*, examples/, README.md and CHANGELOG.md into one directory.

# Adapts the relative links of the Markdown files in doc_directory. A link to a file that is not installed becomes text.
function(viewcast_rewrite_links doc_directory include_directory)
  file(RELATIVE_PATH relative_include_directory "${doc_directory}" "${include_directory}")
  file(GLOB documents "${doc_directory}/*.md")
  foreach(document IN LISTS documents)
    file(READ "${document}" text)
    string(REGEX REPLACE "\\[([^][]+)\\]\\((\\.\\./)?((\\.ci|journal|src|tools|web)/[^)]*)\\)"
                         "\\1 (`\\3` in the source tree)" text "${text}")
    string(REGEX REPLACE "\\]\\(\\.\\./(examples/|README\\.md)" "](\\1" text "${text}")
    string(REPLACE "](docs/" "](" text "${text}")
    string(REPLACE "](../include/" "](${relative_include_directory}/" text "${text}")
    file(WRITE "${document}" "${text}")
  endforeach()
endfunction()
