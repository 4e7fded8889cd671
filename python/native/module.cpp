// headroom._native, whose types are in headroom/_native.pyi.
#include "feed.h"
#include "gateway.h"

PYBIND11_MODULE(_native, native) {
    using namespace headroom::python;
    if (headroom_abi_version() != HEADROOM_ABI_VERSION)
        throw py::import_error("libheadroom has another version of the C interface");

    py::class_<Gateway>(native, "Gateway")
        .def(py::init<const std::string&, py::handle, bool, bool>())
        .def("close", &Gateway::close)
        .def("wait_until_ready", &Gateway::wait_until_ready)
        .def("check", &Gateway::check)
        .def("submit", &Gateway::submit)
        .def("submit_spread", &Gateway::submit_spread)
        .def("cancel", &Gateway::cancel)
        .def("cancel_all", &Gateway::cancel_all)
        .def("report", &Gateway::report)
        .def("follow", &Gateway::follow)
        .def("poll", &Gateway::poll);
    py::class_<Feed>(native, "Feed")
        .def(py::init<const std::string&, std::uint32_t>())
        .def("close", &Feed::close)
        .def("publish_price", &Feed::publish_price)
        .def("publish_volatility", &Feed::publish_volatility)
        .def("confirm", &Feed::confirm)
        .def("heartbeat", &Feed::heartbeat)
        .def("volatilities_waiting", &Feed::volatilities_waiting);
    py::class_<PriceFile>(native, "PriceFile")
        .def(py::init<const std::string&>())
        .def("next", &PriceFile::next);
}
