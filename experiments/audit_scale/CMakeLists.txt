add_executable(audit_scale main.cpp)
target_link_libraries(audit_scale PRIVATE hr_audit)
