find_library(ISAL_LIBRARY isal REQUIRED)
viewcast_add_module(recording DEPENDS viewcast_stream_io ${ISAL_LIBRARY})
