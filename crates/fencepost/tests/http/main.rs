//! A cluster of real processes, through its HTTP and gRPC faces.

/// Runs each of these functions on three nodes, once on the stand-in and once on MinIO.
macro_rules! on_both_stores {
    ($($test:ident),+ $(,)?) => {
        on_both_stores!(@ stand_in, Memory, $($test),+);
        on_both_stores!(@ minio, Minio, $($test),+);
    };
    (@ $module:ident, $store:ident, $($test:ident),+) => {
        mod $module {
            $(
                #[tokio::test]
                async fn $test() {
                    super::$test(crate::site::Site::on(fencepost_cluster::StoreKind::$store).await).await;
                }
            )+
        }
    };
}

mod access;
mod commits;
mod events;
mod failures;
mod feeds;
mod floods;
mod grpc;
mod history;
mod hosts;
mod manual;
mod reads;
mod site;
mod startup;
mod turns;
