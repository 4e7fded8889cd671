# Each model must hold. Each of its variants removes one rule, or denies that a hard state can be
# reached (WITNESS_...), and must fail.
if(HEADROOM_SANITIZE)
    return()
endif()
foreach(model adapters ceiling keepers lanes late leases lending moves names_ahead recovery
        scenarios sessions statements takeover words)
    set(source ${PROJECT_SOURCE_DIR}/spec/${model}.pml)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
    add_test(NAME spec_${model} COMMAND ${PROJECT_SOURCE_DIR}/spec/check ${source})

    file(STRINGS ${source} variants REGEX "^#ifn?def ")
    list(TRANSFORM variants REPLACE "^#ifn?def " "")
    list(REMOVE_DUPLICATES variants)
    foreach(variant ${variants})
        string(TOLOWER spec_${model}_${variant} name)
        add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/spec/check ${source} ${variant})
    endforeach()
endforeach()
