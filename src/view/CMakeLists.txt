viewcast_add_module(view DEPENDS viewcast_wire)
