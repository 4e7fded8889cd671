headroom_module(publish hr_operate hr_prices)
target_sources(headroom_shared PRIVATE $<TARGET_OBJECTS:hr_publish>)
target_link_libraries(headroom_shared PRIVATE hr_publish)
